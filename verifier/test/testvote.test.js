// Votes with a test. The tests of package audit forge their archives, and rehearse.sh keeps those.
import assert from "node:assert/strict";
import { readdirSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { bothSay, rehearsal } from "./programs.js";

const votes = join(rehearsal, "tested");

/** @type {Record<string, [number, RegExp]>} The exit status for each vote, and what the recount prints. */
const expected = {
  honest: [0, /21 tokens and an electorate of 25\n[^]*2 seals of it were read, with 21 ballots\nRecounted 2 seals/],
  unfinished: [0, /1 seals of it/],
  "never sealed": [0, /0 seals of it/],
  "another answer": [0, /were to choose/],
  "a test code in the vote": [2, /referendum federal: .*has a token, but/],
  "a resident in the test": [2, /referendum test: .*has a token, but/],
};

test("every archive with a test has a case", () => assert.deepEqual(readdirSync(votes).sort(), Object.keys(expected).sort()));

for (const [name, [status, words]] of Object.entries(expected)) {
  test(`a test before the vote: ${name}`, () => {
    const printed = bothSay(join(votes, name, "archive"), status);
    assert.match(printed, words);
    assert.equal(printed.includes("were to choose"), name === "another answer");
    assert.doesNotMatch(printed, /^test, at/m);
  });
}
