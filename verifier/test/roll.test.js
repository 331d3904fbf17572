// A city's roll, on a small machine.
import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { test } from "node:test";
import { rootOf } from "../src/merkle.js";

const size = 300_001;

test("a large roll needs no memory for each key", () => {
  const key = (/** @type {number} */ i) => Buffer.from(i.toString(16).padStart(64, "0"), "hex");
  const keys = Array.from({ length: size }, (_, i) => key(i));
  const script = `
    import { readFileSync } from "node:fs";
    import { parseRoll } from "${new URL("../src/roll.js", import.meta.url)}";
    const root = Buffer.from("${rootOf(keys).toString("hex")}", "hex");
    const roll = parseRoll({ electorate: ${size}, reserve: 0, testCodes: 0, sections: [{ voters: ${size}, reserve: 0, paper: 0 }], roll: { root } }, readFileSync(0));
    console.log(roll.get("${key(size - 1).toString("hex")}"), roll.get("${key(size).toString("hex")}"));`;
  const input = Buffer.concat([Buffer.from("referendum roll\n\x01"), key(size).subarray(28), ...keys]);
  const { stdout, stderr } = spawnSync(process.execPath, ["--max-old-space-size=32", "--input-type=module", "-e", script], { input });
  assert.equal(stdout.toString(), `${size - 1} undefined\n`, stderr.toString());
});
