// Both programs must find the same cheats in the same evidence.
import assert from "node:assert/strict";
import { test } from "node:test";
import { offences } from "../../src/offences.js";
import { bothSay, flipped, written } from "../programs.js";
import { publish } from "../publish.js";
import { ShuffleV2 } from "./shuffle.js";

const { wrongEscrow, wrongSeed, wrongVector } = offences;
const jammed = new ShuffleV2({
  term: 5,
  first: 50,
  absent: [0],
  missing: [4, 5],
  cheats: { 2: "other secret", 4: "another's escrow", 6: "wrong checksum", 8: "wrong seed", 10: "two tokens", 12: "open escrow" },
});
const everyCheat = { 2: wrongEscrow, 4: wrongEscrow, 6: wrongVector, 8: wrongSeed, 10: wrongVector };
const evidence = jammed.evidence();

/** @type {(t: import("node:test").TestContext, blame: ReturnType<ShuffleV2["verdict"]>, status: number) => string} */
const judged = (t, blame, status) => bothSay(written(t, publish({ runs: [], blames: [blame] })), status);

test("every kind of cheat is named, and nobody else", (t) => {
  assert.match(judged(t, jammed.verdict(evidence, everyCheat), 0), /judged 1 blames/);
});

test("a verdict that names an honest voter, spares a cheat or mistakes the offence is refused", (t) => {
  const { 10: _, ...spared } = everyCheat;
  for (const named of [{ ...everyCheat, 5: wrongEscrow }, spared, { ...everyCheat, 8: wrongVector }]) {
    assert.match(judged(t, jammed.verdict(evidence, named), 2), /wrong: office TOWN: blame.*exactly the cheats/);
  }
});

for (const [name, part, finding] of /** @type {[string, Buffer, RegExp][]} */ ([
  ["the header", jammed.header, /roster: the signature/],
  ["a pad key", jammed.voters[7].padKey, /not the header's/],
  ["the bits that X25519 ignores in the escrow key's secret", jammed.escrow.secret, /lacks the secret/],
  ["a member's escrow", jammed.escrowOf(7), /position 7: its commit/],
  ["a missing voter's credential", jammed.voters[5].credential.key, /position 5: its commit/],
  ["a member's data", jammed.data[7], /position 7 committed to other data/],
  ["a seed that was given", jammed.given(7)[0], /member at position 7 is false/],
  ["an opening", jammed.opening(7), /position 7: the opening/],
])) {
  test(`a change of ${name} is refused`, (t) => {
    assert.match(judged(t, jammed.verdict(flipped(evidence, evidence.indexOf(part)), everyCheat), 2), finding);
  });
}

test("run keys that no relay of the office signed are refused", (t) => {
  assert.match(judged(t, new ShuffleV2({ term: 6, first: 0 }, "MID replica 1").innocent(), 2), /no relay of the office/);
});

test("evidence needs no roll, since a verdict counts for no total", (t) => {
  judged(t, new ShuffleV2({ term: 6, first: 80 }).innocent(), 0);
});
