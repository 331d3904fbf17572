// Votes with lodging. The tests of package audit forge their archives, and rehearse.sh keeps those.
import assert from "node:assert/strict";
import { readdirSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { bothSay, rehearsal } from "./programs.js";

const pools = join(rehearsal, "pools");

/** @type {Record<string, RegExp>} What the recount prints of each vote that is in order. */
const sound = {
  honest: / 43 {2}lodged their ballot/,
  "spoilt lodgements": / 4 {2}lodgements were spoilt/,
  "only spoilt lodgements": / 20 {2}lodgements were spoilt/,
  "copied envelopes": / 4 {2}lodgements were spoilt/,
  "repeated ballots": / 2 {2}lodgements were spoilt/,
  "shared tokens": /42 {2}ballots, from 42 tokens/,
  "a token on both paths": /ballots, from 61 tokens/,
  "a pool below its floor": / 19 {2}asked in time and were not served/,
  "true words beside the log": / 43 {2}lodged their ballot/,
  "a cut that one replica signed": / 43 {2}lodged their ballot/,
  "a cut that the log lacks after an accepted loss": / 1 {2}towns went on after a loss of data/,
  "a docket that one replica signed": / 43 {2}lodged their ballot/,
  "a member left out": / 40 {2}lodged their ballot/,
};

/** @type {Record<string, RegExp>} What it finds in each of the others. */
const forged = {
  "a ballot left out": /entry 21: the mixed batch leaves out a true ballot/,
  "a ballot swapped in the log": /entry 22: the ballot is no true one/,
  "a choice changed": /entry 24: the ballot is no true one/,
  "ballots out of order": /entry 23: the ballot is out of order/,
  "a ballot counted twice": /the token is counted twice/,
  "a ballot left out for another of its token": /the mixed batch leaves out a true ballot/,
  "an earlier batch not named": /entry 21: the mixed batch leaves out a true ballot/,
  "a ballot swapped by the office": /entry 21: .*the office's mix: the faces are not those/,
  "an envelope swapped by the holder": /entry 21: .*the holder's mix: the faces are not those/,
  "a deposit blamed without proof": /entry 21: .*called spoilt without proof/,
  "a deposit blamed with a false proof": /entry 21: .*called spoilt without proof/,
  "a false signature": /entry 21: .*the signature of member 20 is false/,
  "a member twice": /entry 21: .*member 1 is out of order, or stands twice/,
  "a stranger": /entry 21: a member is not on the roll/,
  "a batch below the floor": /entry 21: the mixed batch has not the size/,
  "a batch cut too large": /entry 0: the mixed batch has not the size/,
  "a batch left out": /entry 0: the mixed batch is not the pool's next/,
  "the transcript of another batch": /entry 21: .*the transcript is of other positions/,
  "a voter in two batches": /entry 21: voter 3 of the roll is in two batches/,
  "a voter on both paths": /entry 41: voter 42 of the roll is in two batches/,
  "a cancelled member": /voter 7 of the roll has a token, but is cancelled/,
  "a member called not served": /entry 45: the request is of a voter who has a token/,
  "an envelope dropped as a repeat": /entry 21: .*its repeats are not/,
  "a copied envelope opened": /entry 21: .*its repeats are not/,
  "a dropped ballot made up": /more dropped ballots than the log marks/,
  "a dropped ballot hidden": /the seal hides ballots that were dropped/,
  "a lodged ballot called joint": /the seal's total is not that of the entries/,
  "a cut that the log lacks": /signed a batch of lodgements which \w+ has recorded/,
  "a docket beyond the log": /gave receipts for more lodgements/,
  "a pool mixed below its floor": /entry 0: .*the batch is below the floor/,
};

test("every archive with lodging has a test", () => assert.deepEqual(readdirSync(pools).sort(), Object.keys({ ...sound, ...forged }).sort()));

for (const [name, words] of Object.entries(sound)) test(`sound: ${name}`, () => assert.match(bothSay(join(pools, name), 0), words));
for (const [name, words] of Object.entries(forged)) test(`forged: ${name}`, () => assert.match(bothSay(join(pools, name), 2), words));
