// Judges a jammed run again, and compares the result with the office's verdict.
import { agree, digest, sha256 } from "./crypto.js";
import { parseEvidence, rebuildPadKey, shareHash, threshold } from "./evidence.js";
import { must } from "./fault.js";
import { num, p } from "./field.js";
import { decode, hex, u16 } from "./wire.js";

/** @typedef {import("node:crypto").KeyObject} KeyObject */
/** @typedef {import("./evidence.js").Commit} Commit */
/** @typedef {import("./evidence.js").Evidence} Evidence */
/** @typedef {import("./manifest.js").Manifest} Manifest */
/** @typedef {import("./manifest.js").Office} Office */
/** @typedef {import("./run.js").Run} Run */

export const offences = { none: 0, wrongShare: 1, wrongSeed: 2, wrongVector: 3 };

/**
 * Reads an item of an office's list of verdicts.
 * @param {import("./wire.js").Reader} list
 */
export function readVerdict(list) {
  return decode(list.bytes(), (r) => {
    r.version();
    const run = r.take(32);
    must(r.u8() === 4, "an outcome is no verdict");
    return { run, evidence: r.take(32), cheats: r.list(() => `${hex(r.take(32))} ${r.u8()}`) };
  });
}

/**
 * @param {Manifest} m
 * @param {Office} office
 * @param {ReturnType<typeof readVerdict>} verdict
 * @param {Buffer} file
 */
export function checkBlame(m, office, verdict, file) {
  must(sha256(file).equals(verdict.evidence), "it is not the verdict's evidence");
  const evidence = parseEvidence(m, office, file);
  must(evidence.run.id.equals(verdict.run), "it is the evidence of another run");
  const cheats = [...evidence.commits.values()].flatMap((commit) => {
    const offence = offenceOf(evidence, commit);
    return offence === offences.none ? [] : [`${hex(commit.join.credential)} ${offence}`];
  });
  must(cheats.join() === verdict.cheats.join(), "it does not prove exactly the cheats that the verdict names");
}

/**
 * Seals a share, or unseals it.
 * @param {Run} run
 * @param {number} dealer
 * @param {number} neighbour
 * @param {Buffer} agreed by their mail keys
 * @param {Buffer} share
 */
export function maskShare(run, dealer, neighbour, agreed, share) {
  const mask = digest(run.id, "share mask", u16(dealer), u16(neighbour), agreed);
  return Buffer.from(share.map((byte, i) => byte ^ mask[i]));
}

/**
 * @param {Run} run
 * @param {number} a
 * @param {number} b
 * @param {Buffer} agreed by their pad keys
 */
export const padSeed = (run, a, b, agreed) => digest(run.id, "pad seed", u16(Math.min(a, b)), u16(Math.max(a, b)), agreed);

/**
 * @param {Evidence} evidence
 * @param {Commit} commit
 */
function offenceOf(evidence, commit) {
  const { place, join, dealt } = commit;
  if (evidence.spoilt.has(place)) return offences.wrongShare;
  const shares = unsealShares(evidence, commit);
  if (shares.some((share) => !shareHash(evidence.run, place, share).equals(dealt[share.slot].hash))) return offences.wrongShare;
  // An opening unseals every share, and there are at least 19. So with fewer than 12 the pad key is unknown.
  if (shares.length < threshold) return offences.none;
  const padKey = rebuildPadKey(join, shares);
  return padKey ? offenceInVector(evidence, place, padKey) : offences.wrongShare;
}

/**
 * The shares of one dealer that an opened mail key, at either end, unseals.
 * @param {Evidence} evidence
 * @param {Commit} commit
 */
function unsealShares({ run, joins, openings }, { place, dealt }) {
  return dealt.flatMap(({ neighbour, sealed }, slot) => {
    const [opener, other] = openings.has(place) ? [place, neighbour] : [neighbour, place];
    const secret = openings.get(opener);
    if (!secret) return [];
    return [{ slot, value: num(maskShare(run, place, neighbour, agree(secret, joins[other].mail), sealed)) }];
  });
}

/**
 * @param {Evidence} evidence
 * @param {number} place
 * @param {KeyObject} padKey
 */
function offenceInVector({ run, joins, vectors }, place, padKey) {
  const vector = vectors.get(place);
  if (!vector) return offences.none;
  const bare = run.emptySum();
  bare.add(vector.data);
  for (const neighbour of run.neighbours(place)) {
    const seed = padSeed(run, place, neighbour, agree(padKey, joins[neighbour].pad));
    if (vector.given.get(neighbour)?.equals(seed) === false) return offences.wrongSeed;
    bare.removePad(seed, place, neighbour);
  }
  const isPowers = (/** @type {bigint[]} */ lane) => lane.every((entry, i) => i === 0 || entry === (lane[i - 1] * lane[0]) % p);
  return bare.lanes().every(isPowers) ? offences.none : offences.wrongVector;
}
