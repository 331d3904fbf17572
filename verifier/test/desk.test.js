// The orders of a clerk's desk. The tests of package audit make their archives, and rehearse.sh keeps those.
import assert from "node:assert/strict";
import { readdirSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { bothSay, referendum, rehearsal } from "./programs.js";

const desks = join(rehearsal, "desks");

/** @param {string} text */
const countsIn = (text) => [...(text.match(/(before|after) the close: .*|has \d+ that are false/g) ?? [])].sort();

test("there are archives of both kinds", () => assert.match(readdirSync(desks).join(), /forged.*honest.*random/));

for (const name of readdirSync(desks)) {
  test(`both programs agree: ${name}`, () => {
    const [dir, forged] = [join(desks, name), name.startsWith("forged")];
    const text = bothSay(dir, forged ? 2 : 0);
    if (forged) return;
    assert.match(text, /after the close: \d+ registered for paper/);
    assert.deepEqual(countsIn(text), countsIn(referendum("audit", dir).stdout));
  });
}
