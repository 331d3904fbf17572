// Redoes one shuffle from its transcript: docs/shuffle.md.
import { sha256 } from "./crypto.js";
import { must } from "./fault.js";
import { polynomialOf } from "./field.js";
import { Point, pointOf } from "./group.js";
import { distinct } from "./lists.js";
import { runVersionOf } from "./manifest.js";
import { signedByRelay } from "./roster.js";
import { Run } from "./run.js";
import { commitmentTo, entriesOf, entrySize, powersOf, slipWidth } from "./slip.js";
import { redo as redoV1 } from "./v1/transcript.js";
import { redo as redoV2 } from "./v2/transcript.js";
import { decode, hex } from "./wire.js";

/** @typedef {import("./manifest.js").Manifest} Manifest */
/** @typedef {import("./manifest.js").Office} Office */
/** @typedef {{position: number, credential: Buffer}} Member */
/** @typedef {{run: Buffer, keySet?: Buffer, members: Member[], lanes: {referendum: number, polynomial: bigint[], members: Member[]}[]}} Redone */
/**
 * What a run issued, and to whom.
 * @typedef {object} Issue
 * @property {Buffer} hash of the transcript
 * @property {Buffer} run
 * @property {Buffer} [keySet] Its hash, if the run's ballots are encrypted.
 * @property {Map<number, {polynomial: bigint[], voters: number[]}>} lanes By referendum. Voters are roll indexes.
 */

/**
 * @param {Manifest} m
 * @param {Office} office
 * @param {import("./roll.js").Roll} roll
 * @param {Buffer} file
 * @returns {Issue}
 */
export function checkTranscript(m, office, roll, file) {
  const { run, keySet, members, lanes } = decode(file, (r) => {
    const version = r.version("", 3);
    must(version === runVersionOf(m), `a transcript of version ${version} is not valid under this manifest`);
    return [redoV1, redoV2, redo][version - 1](m, office, r);
  });
  const indexOf = (/** @type {Member} */ { position, credential }) => {
    const index = roll.get(hex(credential));
    must(index !== undefined, `the member at position ${position} is not on the roll`);
    return index;
  };
  must(distinct(members.map(indexOf)), "a credential stands twice");
  const issued = lanes.map((lane) => /** @type {const} */ ([lane.referendum, { polynomial: lane.polynomial, voters: lane.members.map(indexOf) }]));
  return { hash: sha256(file), run, keySet, lanes: new Map(issued) };
}

/**
 * @param {Manifest} m
 * @param {Office} office
 * @param {import("./wire.js").Reader} r It has read the version.
 * @returns {Redone}
 */
function redo(m, office, r) {
  const run = new Run(m, office, r);
  const members = run.readTable(r, () => ({ said: r.take(32) }));
  const positions = new Set(members.map(({ position }) => position));
  run.checkCrowd(positions, m.floor);
  const issued = run.lanes.map((lane) => ({ lane, members: members.filter(({ own }) => own.has(lane)) })).filter((lane) => lane.members.length >= m.floor);
  must(issued.length > 0, "no lane has a floor of members");
  const start = r.offset;
  const sums = issued.map(() => entriesOf(r.take(slipWidth(m) * entrySize)));
  const mixed = { purpose: "mixed", body: run.mixed(positions, r.since(start)), relay: run.vouched.relay, signature: r.take(64) };
  must(signedByRelay(m, office, mixed), "the relay's signature of the sums is false");
  const lanes = issued.map(({ lane, members }, i) => {
    const polynomial = polynomialOf(powersOf(sums[i]), members.length);
    must(polynomial, `lane ${lane} does not decode`);
    must(opens(sums[i], members.flatMap(({ own }) => own.get(lane) ?? [])), `lane ${lane} does not open its members' commitments`);
    return { referendum: run.referenda[lane].index, polynomial, members };
  });
  return { run: run.id, keySet: run.keySet, members, lanes };
}

/**
 * @param {bigint[]} sum
 * @param {Buffer[]} commitments
 */
function opens(sum, commitments) {
  const points = commitments.flatMap((commitment) => pointOf(commitment) ?? []);
  return points.length === commitments.length && points.reduce((a, b) => a.add(b), Point.ZERO).equals(commitmentTo(sum));
}
