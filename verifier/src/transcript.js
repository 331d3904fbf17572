// Redoes one shuffle: "Checking a transcript" in docs/shuffle.md.
import { sha256, signed } from "./crypto.js";
import { must } from "./fault.js";
import { polynomialOf } from "./field.js";
import { distinct } from "./lists.js";
import { readSeeds, Run } from "./run.js";
import { decode, hex } from "./wire.js";

/** @typedef {import("./wire.js").Reader} Reader */
/** @typedef {ReturnType<typeof readMember>} Member */
/**
 * What a run issued, and to whom.
 * @typedef {object} Issue
 * @property {Buffer} hash of the transcript
 * @property {Buffer} run
 * @property {number[]} voters by roll index
 * @property {Map<number, bigint[]>} polynomials by referendum
 */

/**
 * @param {import("./manifest.js").Manifest} m
 * @param {import("./manifest.js").Office} office
 * @param {import("./manifest.js").Roll} roll
 * @param {Buffer} file
 * @returns {Issue}
 */
export function checkTranscript(m, office, roll, file) {
  const { run, members, listHash } = decode(file, (r) => {
    r.version();
    return readTranscript(r, new Run(m, office, r), m.floor);
  });
  const voters = members.map(({ place, credential }) => {
    const index = roll.get(hex(credential));
    must(index !== undefined, `the member at place ${place} is not on the roll`);
    return index;
  });
  must(distinct(voters), "a credential stands twice");
  for (const { place, credential, signature, vectorHash, given } of members) {
    const message = run.vectorDigest(place, listHash, vectorHash, given.values());
    must(signed(credential, message, signature), `the signature of the member at place ${place} is false`);
  }
  return { hash: sha256(file), run: run.id, voters, polynomials: decodeLanes(run, members) };
}

/**
 * @param {Reader} r
 * @param {Run} run
 * @param {number} floor
 */
function readTranscript(r, run, floor) {
  const [committed, stayed] = [run.readPlaces(r), run.readPlaces(r)];
  must([...stayed].every((place) => committed.has(place)), "a member is not committed");
  must(stayed.size >= floor, "the members are fewer than the floor");
  must(run.staysConnected(stayed), "the members are no crowd");
  const members = [];
  const vectorHashes = new Map();
  for (const place of committed) {
    const member = stayed.has(place) ? readMember(r, run, place, committed, stayed) : undefined;
    vectorHashes.set(place, member?.vectorHash ?? r.take(32));
    if (member) members.push(member);
  }
  return { run, members, listHash: run.listHash(vectorHashes) };
}

/**
 * @param {Reader} r
 * @param {Run} run
 * @param {number} place
 * @param {Set<number>} committed
 * @param {Set<number>} stayed
 */
function readMember(r, run, place, committed, stayed) {
  const [credential, signature, data] = [r.take(32), r.take(64), r.take(run.dataLength)];
  const gone = run.neighbours(place).filter((neighbour) => !stayed.has(neighbour));
  const given = readSeeds(r, gone.filter((neighbour) => !committed.has(neighbour)));
  const rebuilt = readSeeds(r, gone.filter((neighbour) => committed.has(neighbour)));
  return { place, credential, signature, data, given, rebuilt, vectorHash: run.vectorHash(place, data) };
}

/**
 * @param {Run} run
 * @param {Member[]} members
 */
function decodeLanes(run, members) {
  const total = run.emptySum();
  for (const { place, data, given, rebuilt } of members) {
    total.add(data);
    for (const [neighbour, seed] of [...given, ...rebuilt]) total.removePad(seed, place, neighbour);
  }
  const polynomials = new Map();
  for (const [lane, sums] of total.lanes().entries()) {
    const polynomial = polynomialOf(sums, members.length);
    must(polynomial, `lane ${lane} does not decode`);
    polynomials.set(run.lanes[lane], polynomial);
  }
  return polynomials;
}
