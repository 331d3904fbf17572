// How a shared box's paper voters are divided among its towns: "The split of a shared box" in docs/formats.md.
import { mayVote } from "./classes.js";
import { sha256 } from "./crypto.js";
import { Missing, must } from "./fault.js";
import { combine, derivePoint, G, readNumber, readPoint } from "./group.js";
import { decode } from "./wire.js";

/** @typedef {import("./archive.js").Folder} Folder */

/**
 * Gives each town's paper voters, or nothing if the box is not shared or the archive lacks a part of the proof.
 * @param {import("./orders.js").Orders} orders All that the office has carried out.
 * @param {Folder} ofOffice
 * @param {Folder} ofReferendum
 */
export function provedSplit({ office, referendum, roll, amended }, ofOffice, ofReferendum) {
  const { townsHash, electorate, reserve, places } = office;
  if (!townsHash || referendum.isTest || !ofOffice.has("towns")) return undefined;
  const commitments = ofOffice.parse("towns", (file) => {
    must(sha256(file).equals(townsHash) && file.length === 32 * (electorate + reserve), "these are not the manifest's commitments");
    return file;
  });
  if (!ofReferendum.has("split")) return undefined;
  return ofReferendum.parse("split", (file) => {
    const { byTown, blinding } = decode(file, (r) => {
      r.version();
      return { byTown: r.list(() => r.u32()), blinding: readNumber(r) };
    });
    must(byTown.length === 1 + places.length, "it is not a split among this box's towns");
    let rest = combine([[blinding, G], ...byTown.map((n, town) => /** @type {import("./group.js").Term} */ ([BigInt(n), derivePoint(`referendum/1 generator town ${town}`)]))]);
    for (let index = 0; index < electorate + reserve; index++) {
      const onPaper = amended.has(index) ? amended.get(index) === "paper" : roll.onPaper(index) && mayVote(referendum, office, index);
      if (onPaper) rest = rest.subtract(decode(commitments.subarray(32 * index, 32 * (index + 1)), readPoint));
    }
    must(rest.is0(), "the paper voters are not divided among the towns as it says");
    return byTown;
  });
}

/**
 * No box may escape the check of its returns by showing no split.
 * @param {import("./recount.js").Part[]} parts Those of one referendum.
 * @param {import("./filing.js").Filing[]} filings Those that its result rests on.
 */
export function requireSplits(parts, filings) {
  const returned = new Set(filings.map(({ made }) => made?.town.office));
  const lacking = parts.find(({ office, owed, late, byTown }) => office.townsHash && owed && late && !byTown && returned.has(office));
  if (lacking) throw new Missing(`${lacking.office.id} shows no true split of its paper voters among its towns`);
}
