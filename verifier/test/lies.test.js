// Offices that sign what breaks a rule. Every signature and hash above the lie is right, so only that rule can tell.
import assert from "node:assert/strict";
import { test } from "node:test";
import { sha256 } from "../src/crypto.js";
import { times } from "../src/lists.js";
import { u32, u8 } from "../src/wire.js";
import { choiceCount, statement, version } from "./federation.js";
import { bothSay, flipped, written } from "./programs.js";
import { at, change, honestRuns, lie, publish, sealText } from "./publish.js";
import { Shuffle } from "./shuffle.js";
import { Shuffle as ShuffleV1 } from "./v1/shuffle.js";
import { cat } from "./wire.js";

const [first, second] = honestRuns;
const isleSeal = (/** @type {string[]} */ entries) => statement("ISLE", "seal", sealText("ISLE", entries, [entries.length, 0, 0, 0]));

test("with no lie, both programs pass", (t) => {
  const text = bothSay(written(t, publish()), 0);
  assert.match(text, /16 {2}yes\n +15 {2}no\n +15 {2}blank\n +46 {2}ballots, from 46 tokens and an electorate of 160\n[^]* 40 {2}voters/);
  assert.match(text, /note: office ISLE, referendum rail: recorded as failed, .*È allagato/);
});

test("a seal that came after the declaration is noted, and not counted", (t) => {
  assert.match(bothSay(written(t, publish({ conflicts: [isleSeal([])] })), 0), /note: office ISLE, .*came to a full slot/);
});

test("no total that rests on a lie is printed", (t) => {
  assert.doesNotMatch(bothSay(written(t, publish({ entries: (e) => (e[5] = e[4]) })), 2), /yes/);
});

lie("a ballot twice", at(5, "counted twice"), { entries: (e) => (e[5] = e[4]) });
lie("two choices of one token", at(2, "counted twice"), { entries: (e) => (e[2] = first.ballot(first.tokens[0], 1)) });
lie("ballots out of order", at(5, "out of order"), { entries: (e) => ([e[4], e[5]] = [e[5], e[4]]) });
lie("a stuffed ballot", at(7, "did not issue"), { entries: (e) => (e[7] = first.ballot(first.token("stuffed"), 0)) });
if (version < 4) lie("a changed choice", at(1, "signature is false"), { entries: (e) => (e[1] = flipped(e[1], 70)) });
if (version < 4) lie("a choice that is no option", at(1, "no option"), { entries: (e) => (e[1] = first.ballot(first.tokens[0], choiceCount)) });
lie("another referendum's ballot", at(1, "another referendum"), { entries: (e) => (e[1] = first.ballot(first.tokens[0], 0, 1)) });
lie("a ballot under another batch", at(22, "follow its batch"), { entries: (e) => (e[22] = e[24]) });
lie("a ballot before any batch", at(0, "follow its batch"), { entries: (e) => ([e[0], e[1]] = [e[1], e[0]]) });
lie("a ballot with a byte more", at(3, "left over"), { entries: (e) => (e[3] = cat(e[3], "x")) });
lie("a batch twice", at(23, "stands twice"), { runs: [first, first] });
lie("batches out of order", at(25, "out of order"), { runs: [second, first] });
lie("a batch with other tokens", at(23, "other tokens"), { entries: (e) => (e[23] = flipped(e[23], -1)) });
lie("a batch with another hash", at(23, "not the batch's"), { entries: (e) => (e[23] = flipped(e[23], 40)) });
lie("a voter in two batches", at(25, "in two batches"), { runs: [second, new Shuffle({ term: 3, first: 47 })] });
lie("a member who is not on the roll", at(0, "position 23 is not on the roll"), { runs: [new Shuffle({ term: 1, first: 67 })] });
lie("a batch below the floor", at(0, "floor"), { runs: [new Shuffle({ term: 1, first: 0, missing: [1, 5, 9, 13, 17] })] });
lie("a ring with a hole", at(0, "no crowd"), { runs: [new Shuffle({ term: 1, first: 0, size: 32, absent: times(9, (i) => i) })] });
lie("a jammed run", at(0, "does not decode"), { runs: [new Shuffle({ term: 1, first: 0, cheats: { 2: "two tokens" } })] });
if (version < 4) {
  lie("a changed vector", at(0, "member at position 0"), { transcript: (file) => flipped(file, file.indexOf(first.data[0])) });
  lie("a changed seed that was given", at(0, "member at position 23"), { transcript: (file) => flipped(file, file.indexOf(first.given(23)[0])) });
  lie("a changed seed that was rebuilt", at(0, "does not decode"), { transcript: (file) => flipped(file, -1) });
}
if (version >= 3) lie("a transcript of an earlier release", at(0, "version 1 is not valid"), { transcript: () => new ShuffleV1({ term: 1, first: 0 }).transcript() });
lie("another run's transcript", at(0, "not the batch's"), { transcript: () => second.transcript() });

lie("a moved vote", /TOWN.*not that of the entries/, { seal: { TOWN: change("counts 16 15", "counts 15 16") } });
lie("a token more", /TOWN.*not that of the entries/, { seal: { TOWN: change("tokens 46", "tokens 47") } });
lie("more ballots than tokens", /TOWN.*more ballots than tokens/, { seal: { TOWN: change("tokens 46", "tokens 45") } });
lie("more tokens than voters", /TOWN.*more tokens than voters/, { seal: { TOWN: change("tokens 46", "tokens 91") } });
lie("a vast log", /TOWN.*size does not fit/, { seal: { TOWN: change("size 48", "size 480000000000") } });
lie("another electorate", /TOWN.*electorate/, { seal: { TOWN: change("electorate 90", "electorate 91") } });
lie("a leading zero", /TOWN.*not the tokens/, { seal: { TOWN: change("tokens 46", "tokens 046") } });
lie("another vote's seal", /TOWN.*is not "manifest/, { seal: { TOWN: change(/manifest ..../, "manifest 0000") } });
lie("a seal of one replica", /TOWN.*too few replicas/, { signers: [1] });
lie("a replica that signs twice", /TOWN.*signs twice/, { signers: [1, 1] });
lie("a door, or a replica that does not exist", /TOWN.*replica 3 is false/, { signers: [1, 3] });

lie("a false sum", /TOP.*not the sum/, { seal: { TOP: change("counts 16 15", "counts 15 16") } });
lie("a false root of the slots", /TOP.*tree is not/, { seal: { TOP: change(/root ..../, "root 0000") } });
lie("a misquoted child", /MID.*TOWN: the slot misquotes/, { slots: { MID: (lines) => lines.map(change(" 16 15 ", " 15 16 ")) } });
lie("another hash of a child", /MID.*another seal/, { slots: { MID: (lines) => lines.map(change(/TOWN ..../, "TOWN 0000")) } });
lie("a child counted twice", /TOP.*slot of EMPTY/, { slots: { TOP: ([mid]) => [mid, mid] } });
lie("a child left out", /TOP.*slot of MID/, { slots: { TOP: ([, empty]) => [empty] } });
lie("a hidden gap", version < 4 ? /TOP.*gaps beneath/ : /TOP.*areas are not/, { seal: { TOP: change(/gap.*\n/, "") } });
lie("a failed child that is no gap", /MID.*disagrees with the gaps/, { seal: { MID: change(/gap.*\n/, "") } });
lie("a smaller gap", /TOP.*gap ISLE/, { seal: { TOP: change("gap ISLE 40", "gap ISLE 4") } });
lie("a declaration of one official", /MID.*lacks two officials/, { officials: [0] });
lie("an official who signs twice", /MID.*lacks two officials/, { officials: [0, 0] });
lie("a stranger's declaration", /MID.*official 2 is false/, { officials: [0, 2] });
lie("a declaration about another office", /MID.*is not "office ISLE"/, { declaration: change("ISLE", "TOWN") });
lie("a reason that turns the text round", /MID.*forbidden character/, { declaration: change(" allagato", "\u202e!") });
lie("two seals of a counted office", /TOWN signed two/, { conflicts: [statement("TOWN", "seal", sealText("TOWN", [], [0, 0, 0, 0]))] });
lie("two seals of a failed office", /ISLE signed two/, { conflicts: [isleSeal([]), isleSeal(["x"])] });
lie("a conflict of a stranger", /MID.*not a child's/, { conflicts: [statement("EMPTY", "seal", sealText("EMPTY", [], [0, 0, 0, 0]))] });

test("what a failed office does publish must be right", (t) => {
  const files = publish().set("offices/ISLE/referenda/rail/seal", flipped(isleSeal([]), -1));
  assert.match(bothSay(written(t, files), 2), /wrong: office ISLE/);
});

test("a failed office publishes another seal than its parent got", (t) => {
  const files = publish({ conflicts: [isleSeal(["x"])] }).set("offices/ISLE/referenda/rail/seal", isleSeal([]));
  assert.match(bothSay(written(t, files), 2), /ISLE signed two/);
});

const members = version < 4 ? cat() : first.run.positionsBytes(first.members);
/** @type {(run: Buffer, lanes?: number, replicas?: number[]) => Buffer} */
const receipts = (run, lanes = 1, replicas) => statement("TOWN", "receipt", cat(u8(version < 4 ? 2 : 3), u32(20), sha256(), run, u32(lanes), members), replicas);
const lost = sha256("a run");

lie("a second seal at one replica", /TOWN.*two different seals/, { signed: [statement("TOWN", "seal", sealText("TOWN", [], [0, 0, 0, 0]))] });
lie("receipts for a run that was left out", /TOWN.*gave receipts for a run/, { signed: [receipts(lost)] });

test("what else an office signed is no fault unless a majority contradicts its seal", (t) => {
  const own = publish().get("offices/TOWN/referenda/rail/seal") ?? assert.fail();
  bothSay(written(t, publish({ signed: [own, receipts(first.run.id), receipts(lost, 2), receipts(lost, 1, [0])] })), 0);
  bothSay(written(t, publish().set("offices/TOWN/referenda/rail/signed", cat("damaged"))), 0);
});
