// Lies about proofs, keys, sums and shares. All else is signed afresh, so only that rule can tell.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { allHold, readEncrypted, tagOf } from "../src/encrypted.js";
import { holds } from "../src/fault.js";
import { elementBytes } from "../src/field.js";
import { Point } from "../src/group.js";
import { keyOf, readPart, scopeOf } from "../src/key.js";
import { decode, hex, u8 } from "../src/wire.js";
import { falseCounts, falseSum, movingShare } from "./closer.js";
import { signer, statement, version } from "./federation.js";
import { bothSay, flipped, written } from "./programs.js";
import { encrypt } from "./prover.js";
import { at, change, honestRuns, lie, publish } from "./publish.js";
import { closer, keySet, ShuffleV3 } from "./shuffle.js";
import { cat, list } from "./wire.js";

const [first] = honestRuns;
const [isle, top, mid, empty] = ["ISLE", "TOP", "MID", "EMPTY"].map((id) => signer.office(id));

test("the worked example of formats.md is true, and false with any byte changed", () => {
  const manual = readFileSync(join(import.meta.dirname, "../../docs/formats.md"), "utf8");
  const example = (/** @type {string} */ name) => Buffer.from(new RegExp(`^${name} +([0-9a-f]{64,})$`, "m").exec(manual)?.[1] ?? assert.fail(name), "hex");
  const [m, office] = [{ hash: Buffer.alloc(32, 0x11) }, { index: 1 }];
  const scope = scopeOf(m, office, { index: 0 });
  const key = keyOf(scope, ["office's", "holders'"].map((name, side) => decode(example(name), (r) => readPart(r, scope, side, 3))));
  const isTrue = (/** @type {Buffer} */ ballot) => holds(() => allHold(decode(ballot, (r) => readEncrypted(r, key)).equations));
  const ballot = example("encrypted");
  assert(isTrue(ballot));
  assert.equal(hex(elementBytes(tagOf(m, office, 0, ballot.subarray(0, 32)))), "6f6a934121a3f565a55ba78fc0227941");
  for (let offset = 0; offset < ballot.length; offset++) assert(!isTrue(flipped(ballot, offset)), `byte ${offset}`);
});

/** @type {(votes: bigint[], claimed?: bigint[]) => import("./publish.js").Story} Entry 3 gets these votes. */
const voting = (votes, claimed) => ({ entries: (e) => (e[3] = cat(e[3].subarray(0, 39), encrypt(closer.key, first.tokens[2].seed, votes, claimed))) });
const falseProof = at(3, "the ballot's proof is false");

test("the forger's steps make a true ballot of one vote", (t) => assert.match(bothSay(written(t, publish(voting([0n, 0n, 0n, 1n]))), 0), /1 {2}gave no/));
lie("two votes for and one less against", falseProof, voting([2n, -1n, 0n, 0n]));
lie("the same, with the proof of one vote", falseProof, voting([2n, -1n, 0n, 0n], [1n, 0n, 0n, 0n]));
lie("a proof with a changed number", falseProof, { entries: (e) => (e[3] = flipped(e[3], -32)) });
lie("a proof with no point", falseProof, { entries: (e) => (e[3] = flipped(e[3], 39 + 5 * 32)) });
lie("a false proof before another fault", falseProof, { entries: (e) => ([e[3], e[30]] = [flipped(e[3], -32), e[29]]) });
lie("a ballot with fewer choices", at(3, "not the referendum's choices"), { entries: (e) => (e[3] = cat(e[3].subarray(0, 38), u8(3), e[3].subarray(39, -64))) });
lie("a plain ballot's version", at(3, "version is not valid"), { entries: (e) => (e[3] = cat(u8(1), e[3].subarray(1))) });

const sharing = [0, 24].map((voter, i) => new ShuffleV3({ term: 1 + i, first: voter, cheats: { 5: "shared token" } }));
lie("one token in two batches", /TOWN, referendum rail, entry \d+: the token is counted twice/, { runs: sharing });

lie("a false sum", /TOWN.*the closing's sum is false/, { close: falseSum });
lie("a ballot left out of the sum", /TOWN.*the closing's sum is false/, { close: { summed: (ballots) => ballots.slice(1) } });
lie("a false share of the office", /TOWN.*the office's share is false/, { close: movingShare(0) });
lie("a false share of the holders", /TOWN.*the holders' share is false/, { close: movingShare(1) });
lie("false counts", /TOWN.*does not decrypt to the counts/, { close: falseCounts });
lie("a closing of another key set", /TOWN.*another key set/, { close: { closing: (body) => flipped(body, 5) } });
lie("a closing of another log", /TOWN.*of another log/, { close: { closing: (body) => flipped(body, 45) } });
lie("a closing of more ballots", /TOWN.*do not add up/, { close: { closing: (body) => flipped(body, 84) } });
lie("a seal of another closing", /TOWN.*not the one that the seal names/, { seal: { TOWN: change(/closing ..../, "closing 0000") } });
lie("ballots and no closing", at(1, "names no closing"), { seal: { TOWN: change(/closing .*\n/, "") } });
lie("a closing and no ballot", /EMPTY.*a closing and no ballot/, { seal: { EMPTY: (text) => `${text}closing ${"1".repeat(64)}\n` } });

for (const [side, owner] of ["the office's", "the holders'"].entries()) {
  lie(`${owner} false part`, new RegExp(`TOWN.*${owner} part of the key is false`), { keySet: closer.keySet((part, s) => (s === side ? flipped(part, -32) : part)) });
}
lie("a stranger's deal", /TOWN.*deal: no holder/, { keySet: closer.keySet(undefined, empty) });
lie("a deal for another office", /TOWN.*for another office/, { keySet: closer.keySet(undefined, mid, isle) });
if (version >= 5) {
  lie("a neutral lodging key", /TOWN.*lodging key is the neutral/, { keySet: closer.keySet(undefined, undefined, undefined, Point.ZERO) });
  lie("lodged ballots and no mixed batch", /TOWN.*not that of the entries/, { seal: { TOWN: change("lodged 0", "lodged 20") } });
  lie("more lodged than saved", /TOWN.*more lodged or spoilt/, { seal: { TOWN: change("lodged 0", "lodged 47") } });
  lie("a spoilt lodgement without a token", /TOWN.*more lodged or spoilt/, { seal: { TOWN: change("spoilt 0", "spoilt 1") } });
  lie("a parent invents lodged ballots", /TOP.*not the sum/, { seal: { TOP: change("lodged 0", "lodged 1") } });
}
lie("a run under other keys", at(0, "names other keys"), { runs: [new ShuffleV3({ term: 1, first: 0 }, undefined, flipped(keySet))] });

/** @param {(closing: Buffer) => Buffer} records */
const recording = (records) => ({ close: { records } });
/** @param {string[]} ids */
const recovering = (...ids) => recording((closing) => cat(u8(1), list(ids.map((id) => statement(id, "recovered share", closing, [1])))));

lie("the record of one holder", /TOWN.*no majority of the holders/, recording((closing) => closer.records(closing, [top])));
lie("one holder's record twice", /TOWN.*record stands twice/, recording((closing) => closer.records(closing, [top, top])));
lie("a stranger's record", /TOWN.*no holder/, recording((closing) => closer.records(closing, [top, empty])));
lie("records of another closing", /TOWN.*of another closing/, recording((closing) => closer.records(flipped(closing))));
lie("records of one replica each", /TOWN.*too few replicas/, recording((closing) => cat(u8(0), list(["TOP", "MID"].map((id) => statement(id, "recorded closing", closing, [1]))))));
lie("a stranger's recovery", /TOWN.*no holder/, recovering("EMPTY"));
lie("two recoveries", /TOWN.*exactly one recovery/, recovering("TOP", "MID"));
test("a recovery is noted", (t) => assert.match(bothSay(written(t, publish(recovering("ISLE"))), 0), /note: office TOWN.*officials of ISLE .* backup/));

test("a second closing at a holder or a replica is named", (t) => {
  const other = closer.open(keySet, [first.ballot(first.tokens[0], 0)]).closing;
  assert.match(bothSay(written(t, publish().set("offices/TOP/held/TOWN/rail", other)), 2), /wrong: office TOWN.*two different closings, and TOP/);
  assert.match(bothSay(written(t, publish({ signed: [other] })), 2), /wrong: office TOWN.*signed: TOWN signed two different closings/);
});

const honest = new ShuffleV3({ term: 1, first: 0 });
const slips = honest.stakes.map(({ slip }) => slip);
lie("a relay's sum with another token", at(0, "does not open"), { runs: [honest], transcript: () => honest.transcript([sharing[0].stakes[5].slip, ...slips.slice(1)]) });
lie("a changed sum", at(0, "relay's signature"), { transcript: (file) => flipped(file, -65) });
lie("a changed answer", at(0, "member at position 0"), { runs: [honest], transcript: (file) => flipped(file, file.indexOf(honest.said(0))) });
lie("a commitment that is no point", at(0, "does not open"), { runs: [new ShuffleV3({ term: 1, first: 0, cheats: { 2: "no commitment" } })] });
