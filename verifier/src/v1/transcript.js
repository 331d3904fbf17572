// Redoes a shuffle of version 1.
import { signed } from "../crypto.js";
import { must } from "../fault.js";
import { polynomialOf } from "../field.js";
import { readSeeds } from "./ring.js";
import { Run } from "./run.js";

/** @typedef {import("../wire.js").Reader} Reader */
/** @typedef {ReturnType<typeof readMember>} Member */

/**
 * @param {import("../manifest.js").Manifest} m
 * @param {import("../manifest.js").Office} office
 * @param {Reader} r It has read the version.
 * @returns {import("../transcript.js").Redone}
 */
export function redo(m, office, r) {
  const { run, members, listHash } = readTranscript(r, new Run(m, office, r), m.floor);
  for (const { position, credential, signature, vectorHash, given } of members) {
    const message = run.vectorDigest(position, listHash, vectorHash, given.values());
    must(signed(credential, message, signature), `the signature of the member at position ${position} is false`);
  }
  return { run: run.id, members, lanes: decodeLanes(run, members) };
}

/**
 * @param {Reader} r
 * @param {Run} run
 * @param {number} floor
 */
function readTranscript(r, run, floor) {
  const [committed, stayed] = run.readAttendance(r);
  run.checkCrowd(stayed, floor);
  const members = [];
  const vectorHashes = new Map();
  for (const position of committed) {
    const member = stayed.has(position) ? readMember(r, run, position, committed, stayed) : undefined;
    vectorHashes.set(position, member?.vectorHash ?? r.take(32));
    if (member) members.push(member);
  }
  return { run, members, listHash: run.listHash(vectorHashes) };
}

/**
 * @param {Reader} r
 * @param {Run} run
 * @param {number} position
 * @param {Set<number>} committed
 * @param {Set<number>} stayed
 */
function readMember(r, run, position, committed, stayed) {
  const [credential, signature, data] = [r.take(32), r.take(64), r.take(run.dataLength)];
  const gone = run.neighbours(position).filter((neighbour) => !stayed.has(neighbour));
  const given = readSeeds(r, gone.filter((neighbour) => !committed.has(neighbour)));
  const rebuilt = readSeeds(r, gone.filter((neighbour) => committed.has(neighbour)));
  return { position, credential, signature, data, given, rebuilt, vectorHash: run.vectorHash(position, data) };
}

/**
 * @param {Run} run
 * @param {Member[]} members
 */
function decodeLanes(run, members) {
  const total = run.emptySum();
  for (const { position, data, given, rebuilt } of members) {
    total.add(data);
    for (const [neighbour, seed] of [...given, ...rebuilt]) total.removePad(seed, position, neighbour);
  }
  return total.lanes().map((sums, lane) => {
    const polynomial = polynomialOf(sums, members.length);
    must(polynomial, `lane ${lane} does not decode`);
    return { referendum: run.lanes[lane], polynomial, members };
  });
}
