// Judges a jammed run of version 1 again.
import { agree, digest } from "../crypto.js";
import { parseEvidence, rebuildPadKey, shareHash, threshold } from "./evidence.js";
import { isPowers, num } from "../field.js";
import { offences } from "../offences.js";
import { u16 } from "../wire.js";

/** @typedef {import("node:crypto").KeyObject} KeyObject */
/** @typedef {import("./evidence.js").Commit} Commit */
/** @typedef {import("./evidence.js").Evidence} Evidence */
/** @typedef {import("../manifest.js").Manifest} Manifest */
/** @typedef {import("../manifest.js").Office} Office */
/** @typedef {import("./run.js").Run} Run */

/**
 * @param {Manifest} m
 * @param {Office} office
 * @param {Buffer} file
 * @returns {import("../verdict.js").Judgement}
 */
export function judge(m, office, file) {
  const evidence = parseEvidence(m, office, file);
  const positions = [...evidence.commits.values()].map((commit) => ({ credential: commit.join.credential, offence: offenceOf(evidence, commit) }));
  return { run: evidence.run.id, positions };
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
 * @param {Evidence} evidence
 * @param {Commit} commit
 */
function offenceOf(evidence, commit) {
  const { position, join, dealt } = commit;
  if (evidence.spoilt.has(position)) return offences.wrongShare;
  const shares = unsealShares(evidence, commit);
  if (shares.some((share) => !shareHash(evidence.run, position, share).equals(dealt[share.slot].hash))) return offences.wrongShare;
  // An opening unseals every share, and there are at least 19. So with fewer than 12 the pad key is unknown.
  if (shares.length < threshold) return offences.none;
  const padKey = rebuildPadKey(join, shares);
  return padKey ? offenceInVector(evidence, position, padKey) : offences.wrongShare;
}

/**
 * The shares of one dealer that an opened mail key, at either end, unseals.
 * @param {Evidence} evidence
 * @param {Commit} commit
 */
function unsealShares({ run, joins, openings }, { position, dealt }) {
  return dealt.flatMap(({ neighbour, sealed }, slot) => {
    const [opener, other] = openings.has(position) ? [position, neighbour] : [neighbour, position];
    const secret = openings.get(opener);
    if (!secret) return [];
    return [{ slot, value: num(maskShare(run, position, neighbour, agree(secret, joins[other].mail), sealed)) }];
  });
}

/**
 * @param {Evidence} evidence
 * @param {number} position
 * @param {KeyObject} padKey
 */
function offenceInVector({ run, joins, vectors }, position, padKey) {
  const vector = vectors.get(position);
  if (!vector) return offences.none;
  const bare = run.emptySum();
  bare.add(vector.data);
  for (const neighbour of run.neighbours(position)) {
    const seed = run.padSeed(position, neighbour, agree(padKey, joins[neighbour].pad));
    if (vector.given.get(neighbour)?.equals(seed) === false) return offences.wrongSeed;
    bare.removePad(seed, position, neighbour);
  }
  return bare.lanes().every(isPowers) ? offences.none : offences.wrongVector;
}
