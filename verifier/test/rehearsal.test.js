// The command, on the archive of a vote that the real program held.
import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { cpSync, existsSync, readFileSync, readdirSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { openArchive } from "../src/archive.js";
import { manifestFile } from "./federation.js";
import { bothSay, flipped, referendum, rehearsal, verifier, written } from "./programs.js";

const archive = join(rehearsal, "archive");

/** @param {ReturnType<typeof import("../src/report.js").asJson>} recounted */
function totalsOf(recounted) {
  /** @type {Record<string, Record<string, unknown>>} */
  const totals = {};
  for (const row of recounted.totals) (totals[row.referendum] ??= {})[row.office] = row.counts;
  return totals;
}

test("the recount gives every office's total as the rehearsal's report and the audit do", () => {
  const result = verifier(archive, "--manifest", join(archive, "manifest"), "--json");
  assert.equal(result.status, 0, result.stdout + result.stderr);
  /** @type {ReturnType<typeof import("../src/report.js").asJson>} */
  const recounted = JSON.parse(result.stdout);
  const totals = totalsOf(recounted);

  const report = JSON.parse(readFileSync(join(rehearsal, "report.json"), "utf8"));
  assert.deepEqual(totals, report.totals);
  assert.deepEqual([...new Set(recounted.totals.flatMap((row) => row.gaps))], report.failed_offices);
  const audit = JSON.parse(referendum("audit", archive, "--json").stdout);
  assert.deepEqual(totals, audit.totals);
  assert.deepEqual(recounted.decisions, audit.decisions);
  assert.equal(recounted.blames, audit.blames);
});

test("the rehearsal is a vote with lodging", () => assert(openArchive(archive).m.lodging));

test("the archives of earlier releases are recounted as the audit does", () => {
  const releases = join(import.meta.dirname, "../../internal/lab/compat/testdata");
  const oldestFirst = readdirSync(releases).sort(new Intl.Collator("en", { numeric: true }).compare);
  const archives = oldestFirst.map((release) => join(releases, release, "archive")).filter((dir) => existsSync(dir));
  assert.deepEqual([...new Set(archives.map((dir) => openArchive(dir).m.version))].slice(0, 3), [1, 2, 3]);
  for (const dir of archives) {
    // Each lacks the files of its second referendum.
    assert.match(bothSay(dir, 3), /^rail, at LV/m);
    const [recounted, audit] = [verifier(dir, "--json"), referendum("audit", dir, "--json")].map(({ stdout }) => JSON.parse(stdout));
    assert.deepEqual(totalsOf(recounted).rail, audit.totals.rail);
    assert.deepEqual(recounted.decisions, audit.decisions);
  }
});

test("a changed ballot is named by its office and entry", (t) => {
  const copy = written(t, new Map());
  cpSync(archive, copy, { recursive: true });
  const bundles = join(copy, "offices/M0001/referenda/main/tile/entries");
  const firstBundle = readdirSync(bundles, { recursive: true, encoding: "utf8" }).find((name) => /^000(\.p.\d+)?$/.test(name));
  const path = join(bundles, firstBundle ?? assert.fail("M0001 has no ballots"));
  const bundle = readFileSync(path);
  writeFileSync(path, flipped(bundle, 2 + bundle.readUInt16BE() + 2 + 70));
  const text = bothSay(copy, 2);
  assert.match(text, /wrong: office M0001, referendum main, entry 1: it is not the sealed entry/);
  assert.doesNotMatch(text, /^main, at LV/m);
  assert.match(text, /^early, at R01/m);
});

test("an archive of another manifest is wrong, as in the audit", (t) => {
  const { status, stderr } = verifier(archive, "--manifest", join(written(t, new Map([["manifest", manifestFile]])), "manifest"));
  assert.equal(status, 2);
  assert.match(stderr, /not the one that you trust/);
});

test("a report that cannot be written is a failure", () => {
  const command = new URL("../recount.js", import.meta.url).pathname;
  assert.equal(spawnSync("sh", ["-c", '"$@" >/dev/full', "sh", process.execPath, command, archive]).status, 1);
});

test("the command does not start on no archive or on bad flags", (t) => {
  const other = written(t, new Map([["manifest", manifestFile]]));
  for (const [args, message] of /** @type {[string[], RegExp][]} */ ([
    [[other], /format: the archive lacks it/],
    [[], /name one archive/],
    [[archive, "--fast"], /--fast/],
  ])) {
    const { status, stderr } = verifier(...args);
    assert.equal(status, 1);
    assert.match(stderr, message);
  }
});
