// Redoes a shuffle of version 2.
import { must } from "../fault.js";
import { polynomialOf } from "../field.js";
import { lanesIn } from "../roster.js";
import { readSeeds } from "../v1/ring.js";
import { Run } from "./run.js";

/**
 * @param {import("../manifest.js").Manifest} m
 * @param {import("../manifest.js").Office} office
 * @param {import("../wire.js").Reader} r It has read the version.
 * @returns {import("../transcript.js").Redone}
 */
export function redo(m, office, r) {
  const run = new Run(m, office, r);
  const total = run.emptySum();
  const table = run.readRows(r, (row, missing) => {
    if (row.vector) {
      total.add(run.readData(r, row));
      for (const [neighbour, seed] of [...row.vector.given, ...readSeeds(r, missing)]) total.removePad(seed, row.position, neighbour);
    }
    return {};
  });
  run.checkCrowd(table.members, m.floor);
  const members = table.rows.flatMap(({ position, vector }) => (vector ? [{ position, ...vector }] : []));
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
