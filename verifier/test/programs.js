// Runs both programs on an archive.
import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { existsSync, mkdirSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { openArchive } from "../src/archive.js";
import { recount } from "../src/recount.js";
import { asText, statusOf } from "../src/report.js";

/** @typedef {import("node:test").TestContext} TestContext */

export const rehearsal = join(import.meta.dirname, "../../dist/rehearsal");
assert(existsSync(join(rehearsal, "report.json")), "run `npm run rehearse` first");

/** @param {string[]} args */
export const referendum = (...args) => spawnSync(join(rehearsal, "referendum"), args, { encoding: "utf8" });

/** @param {string[]} args */
export const verifier = (...args) =>
  spawnSync(process.execPath, [join(import.meta.dirname, "../recount.js"), ...args], { encoding: "utf8" });

/**
 * Writes files to a directory that lasts as long as the test.
 * @param {TestContext} t
 * @param {Map<string, Buffer>} files
 */
export function written(t, files) {
  const dir = mkdtempSync(join(tmpdir(), "verifier-"));
  t.after(() => rmSync(dir, { recursive: true }));
  for (const [path, content] of files) {
    mkdirSync(dirname(join(dir, path)), { recursive: true });
    writeFileSync(join(dir, path), content);
  }
  return dir;
}

/**
 * Recounts an archive, and requires this exit status of the verifier and of `referendum audit` alike.
 * @param {string} dir
 * @param {number} status
 */
export function bothSay(dir, status) {
  const report = recount(openArchive(dir));
  const text = asText(report);
  assert.equal(statusOf(report), status, text);
  const audit = referendum("audit", dir);
  assert.equal(audit.status, status, `the audit disagrees:\n${audit.stdout}${audit.stderr}`);
  return text;
}

/**
 * A copy with one bit changed.
 * @param {Buffer} data
 * @param {number} [offset]
 */
export function flipped(data, offset = data.length >> 1) {
  const copy = Buffer.from(data);
  copy[offset < 0 ? copy.length + offset : offset] ^= 1;
  return copy;
}
