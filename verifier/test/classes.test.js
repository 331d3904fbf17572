// Votes with classes of voters. The tests of package audit forge their archives, and rehearse.sh keeps those.
import assert from "node:assert/strict";
import { readdirSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { bothSay, rehearsal } from "./programs.js";

const votes = join(rehearsal, "classes");

/** @type {Record<string, [number, RegExp]>} The exit status for each vote, and what the recount prints. */
const expected = {
  honest: [0, /21 tokens and an electorate of 40\n[^]* 5 {2}voters are in offices recorded as failed[^]*is carried[^]*an electorate of 32\n/],
  "a replacement": [0, /21 tokens and an electorate of 40\n/],
  "a replacement with more questions": [2, /the replacement/],
  "a move within the box": [0, /referendum local: before the close: 1 moved in\n/],
  "a move into another class": [0, /1 moved in/],
  "a move that keeps both letters": [2, /the former letter/],
  "a ballot of another class": [2, /has a token, but/],
  "a request of another class": [2, /the request is not an eligible voter's/],
};

test("every archive with classes has a test", () => assert.deepEqual(readdirSync(votes).sort(), Object.keys(expected).sort()));

for (const [name, [status, words]] of Object.entries(expected)) {
  test(`classes: ${name}`, () => assert.match(bothSay(join(votes, name, "archive"), status), words));
}
