#!/usr/bin/env node
// The command: flags and printing only.
import { existsSync, readFileSync } from "node:fs";
import { parseArgs } from "node:util";
import { openArchive, OtherVote } from "./src/archive.js";
import { recount } from "./src/recount.js";
import { asJson, asText, statusOf } from "./src/report.js";

const usage = `Usage: node recount.js ARCHIVE [--manifest FILE] [--json]

Recounts every total of a whole archive, offline.

  --manifest FILE  The manifest that you trust. The archive must hold the same one.
                   The amendments in FILE.amendments count too.
  --json           Print the total of every office, and every finding, as JSON.

Exits with 0 if all is right, 1 if it could not start or print, 2 if data is wrong, and 3 if files are missing.`;

function main() {
  const { values, positionals } = parseArgs({
    allowPositionals: true,
    options: { manifest: { type: "string" }, json: { type: "boolean" }, help: { type: "boolean", short: "h" } },
  });
  if (values.help) {
    console.log(usage);
    return 0;
  }
  if (positionals.length !== 1) throw new Error(`name one archive\n\n${usage}`);
  const trusted = values.manifest === undefined ? undefined : readFileSync(values.manifest);
  const beside = `${values.manifest}.amendments`;
  const report = recount(openArchive(positionals[0], trusted, trusted && existsSync(beside) ? readFileSync(beside) : undefined));
  process.stdout.write(`${values.json ? JSON.stringify(asJson(report), null, 2) : asText(report)}\n`);
  return statusOf(report);
}

/** @param {unknown} error */
function fail(error) {
  console.error(`error: ${error instanceof Error ? error.message : error}`);
  process.exitCode = error instanceof OtherVote ? 2 : 1;
}

// As in the audit, a finding's status outranks a report that could not be printed.
process.stdout.on("error", (error) => {
  const verdict = process.exitCode;
  fail(error);
  process.exitCode = verdict || 1;
});

try {
  process.exitCode = main();
} catch (error) {
  fail(error);
}
