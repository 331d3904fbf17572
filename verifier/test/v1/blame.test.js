// Both programs must find the same cheats in the same evidence of version 1.
import assert from "node:assert/strict";
import { test } from "node:test";
import { offences } from "../../src/offences.js";
import { bothSay, flipped, written } from "../programs.js";
import { publish } from "../publish.js";
import { Shuffle } from "./shuffle.js";

const { wrongShare, wrongSeed, wrongVector } = offences;
const jammed = new Shuffle({
  term: 5,
  first: 50,
  absent: [0],
  missing: [6],
  cheats: { 2: "unhashed share", 4: "stray share", 6: "other secret", 8: "wrong seed", 10: "two tokens" },
});
const everyCheat = { 2: wrongShare, 4: wrongShare, 6: wrongShare, 8: wrongSeed, 10: wrongVector };
const allOpen = jammed.evidence(jammed.members);

/**
 * @param {import("node:test").TestContext} t
 * @param {typeof allOpen} evidence
 * @param {Record<number, number>} named
 * @param {number} status
 */
const judged = (t, evidence, named, status) => bothSay(written(t, publish({ runs: [], blames: [jammed.blame(evidence, named)] })), status);

test("every kind of cheat is named when all open their keys", (t) => {
  assert.match(judged(t, allOpen, everyCheat, 0), /judged 1 blames/);
});

test("twelve neighbours' keys convict a silent cheat", (t) => {
  judged(t, jammed.evidence(jammed.members.slice(-12)), { 4: wrongShare, 6: wrongShare, 8: wrongSeed, 10: wrongVector }, 0);
});

test("eleven neighbours' keys convict nobody", (t) => {
  judged(t, jammed.evidence(jammed.members.slice(-11)), {}, 0);
});

test("a spoilt item convicts its dealer without any opening", (t) => {
  judged(t, jammed.evidence([], [6]), { 6: wrongShare }, 0);
});

test("a verdict that names an honest voter, spares a cheat or mistakes the offence is refused", (t) => {
  const { 10: _, ...spared } = everyCheat;
  for (const named of [{ ...everyCheat, 11: wrongVector }, spared, { ...everyCheat, 8: wrongVector }]) {
    assert.match(judged(t, allOpen, named, 2), /wrong: office TOWN: blame.*exactly the cheats/);
  }
});

test("a spoilt item against an honest dealer is refused", (t) => {
  assert.match(judged(t, jammed.evidence([], [7]), { 7: wrongShare }, 2), /give the dealer's pad key/);
});

test("a changed roster is refused", (t) => {
  assert.match(judged(t, { ...allOpen, roster: flipped(allOpen.roster) }, everyCheat, 2), /roster/);
});

for (const section of /** @type {const} */ (["commits", "vectors", "openings"])) {
  test(`a change among the ${section} is refused`, (t) => {
    const items = allOpen[section];
    for (const item of [flipped(items[7]), flipped(items[7], -1), items[9]]) {
      assert.match(judged(t, { ...allOpen, [section]: items.with(7, item) }, everyCheat, 2), /at position 7/);
    }
  });
}

test("an opening with a mail secret that is not clamped is refused", (t) => {
  const openings = allOpen.openings.with(7, flipped(allOpen.openings[7], 18));
  assert.match(judged(t, { ...allOpen, openings }, everyCheat, 2), /not clamped/);
});

test("an opening of a position that never committed is refused", (t) => {
  assert.match(judged(t, jammed.evidence([0]), {}, 2), /not committed/);
});

test("evidence needs no roll, since a verdict counts for no total", (t) => {
  const strangers = new Shuffle({ term: 6, first: 80 });
  bothSay(written(t, publish({ runs: [], blames: [strangers.blame(strangers.evidence([]), {})] })), 0);
});
