// Both programs must find the same cheats in the same evidence.
import assert from "node:assert/strict";
import { test } from "node:test";
import { offences } from "../src/offences.js";
import { bothSay, flipped, written } from "./programs.js";
import { publish } from "./publish.js";
import { ShuffleV3 } from "./shuffle.js";

const { wrongCommitment, wrongVector } = offences;
const uncommitted = { 12: "other commitment", 14: "no commitment" };
const cheats = { 2: "large blind", 6: "wrong checksum", 8: "wrong seed", 10: "two tokens", ...uncommitted };
const jammed = new ShuffleV3({ term: 5, first: 50, absent: [0, 4], cheats });
const everyCheat = { 2: wrongVector, 6: wrongVector, 8: wrongVector, 10: wrongVector };
const evidence = jammed.evidence();

/** @type {(t: import("node:test").TestContext, blame: ReturnType<ShuffleV3["verdict"]>, status: number) => string} */
const judged = (t, blame, status) => bothSay(written(t, publish({ runs: [], blames: [blame] })), status);

test("every wrong vector is named, and then no commitment", (t) => {
  assert.match(judged(t, jammed.verdict(evidence, everyCheat), 0), /judged 1 blames/);
});

test("wrong commitments are named if no vector is wrong", (t) => {
  const shuffle = new ShuffleV3({ term: 6, first: 50, cheats: uncommitted });
  judged(t, shuffle.verdict(shuffle.evidence(), { 12: wrongCommitment, 14: wrongCommitment }), 0);
  assert.match(judged(t, shuffle.innocent(), 2), /exactly the cheats/);
});

test("a verdict that names an honest voter, spares a cheat or mistakes the offence is refused", (t) => {
  const { 10: _, ...spared } = everyCheat;
  for (const named of [{ ...everyCheat, 5: wrongVector }, spared, { ...everyCheat, 8: wrongCommitment }]) {
    assert.match(judged(t, jammed.verdict(evidence, named), 2), /wrong: office TOWN: blame.*exactly the cheats/);
  }
});

for (const [name, part, finding] of /** @type {[string, Buffer, RegExp][]} */ ([
  ["the header", jammed.header, /roster: the signature/],
  ["a pad key", jammed.voters[7].padKey, /not the header's/],
  ["the promise of a voter who did not answer", jammed.promises[4], /promises are not the header's/],
  ["a commitment", jammed.stakes[7].commitments.subarray(4), /member at position 7 is false/],
  ["a vector", jammed.data[7], /member at position 7 is false/],
  ["the bits that X25519 ignores in a pad secret", jammed.opening(7), /member at position 7 is false/],
])) {
  test(`a change of ${name} is refused`, (t) => {
    assert.match(judged(t, jammed.verdict(flipped(evidence, evidence.indexOf(part)), everyCheat), 2), finding);
  });
}

test("a signed opening without the secret of its pad key is refused", (t) => {
  assert.match(judged(t, new ShuffleV3({ term: 6, first: 0, cheats: { 3: "other secret" } }).innocent(), 2), /position 3 lacks the secret/);
});

test("a run key that no relay of the office signed is refused", (t) => {
  assert.match(judged(t, new ShuffleV3({ term: 6, first: 0 }, "MID replica 1").innocent(), 2), /no relay of the office/);
});

test("evidence needs no roll and no crowd, since a verdict counts for no total", (t) => {
  judged(t, new ShuffleV3({ term: 6, first: 80, absent: [1, 2, 3, 4, 5, 6, 7, 8, 9] }).innocent(), 0);
});

test("two verdicts on one run are refused", (t) => {
  const blame = jammed.verdict(evidence, everyCheat);
  assert.match(bothSay(written(t, publish({ runs: [], blames: [blame, blame] })), 2), /two verdicts/);
});
