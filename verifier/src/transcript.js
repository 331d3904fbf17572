// Redoes one shuffle from its transcript: docs/shuffle.md.
import { sha256 } from "./crypto.js";
import { must } from "./fault.js";
import { polynomialOf } from "./field.js";
import { distinct } from "./lists.js";
import { readSeeds } from "./ring.js";
import { lanesIn, Run } from "./run.js";
import { redo as redoV1 } from "./v1/transcript.js";
import { decode, hex } from "./wire.js";

/** @typedef {import("./manifest.js").Manifest} Manifest */
/** @typedef {import("./manifest.js").Office} Office */
/** @typedef {{place: number, credential: Buffer}} Member */
/** @typedef {{run: Buffer, members: Member[], lanes: {referendum: number, polynomial: bigint[], members: Member[]}[]}} Redone */
/**
 * What a run issued, and to whom.
 * @typedef {object} Issue
 * @property {Buffer} hash of the transcript
 * @property {Buffer} run
 * @property {Map<number, {polynomial: bigint[], voters: number[]}>} lanes By referendum. Voters are roll indexes.
 */

/**
 * @param {Manifest} m
 * @param {Office} office
 * @param {import("./manifest.js").Roll} roll
 * @param {Buffer} file
 * @returns {Issue}
 */
export function checkTranscript(m, office, roll, file) {
  const { run, members, lanes } = decode(file, (r) => {
    const version = r.version("", 2);
    must(version === 2 || m.version < 3, "a transcript of version 1 is not valid under this manifest");
    return (version === 1 ? redoV1 : redo)(m, office, r);
  });
  const indexOf = (/** @type {Member} */ { place, credential }) => {
    const index = roll.get(hex(credential));
    must(index !== undefined, `the member at place ${place} is not on the roll`);
    return index;
  };
  must(distinct(members.map(indexOf)), "a credential stands twice");
  const issued = lanes.map((lane) => /** @type {const} */ ([lane.referendum, { polynomial: lane.polynomial, voters: lane.members.map(indexOf) }]));
  return { hash: sha256(file), run, lanes: new Map(issued) };
}

/**
 * @param {Manifest} m
 * @param {Office} office
 * @param {import("./wire.js").Reader} r It has read the version.
 * @returns {Redone}
 */
function redo(m, office, r) {
  const run = new Run(m, office, r);
  const total = run.emptySum();
  const table = run.readRows(r, (row, missing) => {
    if (row.vector) {
      total.add(run.readData(r, row));
      for (const [neighbour, seed] of [...row.vector.given, ...readSeeds(r, missing)]) total.removePad(seed, row.place, neighbour);
    }
    return {};
  });
  run.checkCrowd(table.members, m.floor);
  const members = table.rows.flatMap(({ place, vector }) => (vector ? [{ place, ...vector }] : []));
  const lanes = total.lanes().map((entries, i) => {
    const lane = run.lanes[i];
    const inLane = members.filter((member) => lanesIn(member.lanes).includes(lane));
    const polynomial = polynomialOf(entries.slice(0, run.size + 1), inLane.length);
    must(polynomial, `lane ${lane} does not decode`);
    return { referendum: run.referenda[lane].index, polynomial, members: inLane };
  });
  // Every lane must decode, but one below the floor issues nothing.
  return { run: run.id, members, lanes: lanes.filter((lane) => lane.members.length >= m.floor) };
}
