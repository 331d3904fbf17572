// Returns and certificates. The tests of package audit make their archives, and rehearse.sh keeps those.
import assert from "node:assert/strict";
import { readdirSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { openArchive } from "../src/archive.js";
import { recount } from "../src/recount.js";
import { asJson, asText, statusOf } from "../src/report.js";
import { referendum, rehearsal } from "./programs.js";

const papers = join(rehearsal, "papers");

test("there are archives of each kind", () => assert.match(readdirSync(papers).join(), /forged.*honest.*random/));

for (const name of readdirSync(papers)) {
  test(`both programs agree: ${name}`, () => {
    const [report, audit] = [recount(openArchive(join(papers, name))), referendum("audit", join(papers, name), "--json")];
    const status = { forged: 2, incomplete: 3 }[name.split(",")[0]] ?? 0;
    assert.deepEqual([statusOf(report), audit.status], [status, status], asText(report));
    const [ours, theirs] = [asJson(report), JSON.parse(audit.stdout)];
    assert.deepEqual([ours.decisions, ours.groups], [theirs.decisions, theirs.groups]);
    for (const { referendum, office, not_served, voided } of status === 0 ? ours.totals : []) {
      const apart = theirs.apart[referendum][office];
      assert.deepEqual([not_served, voided], [apart.not_served, apart.voided]);
    }
  });
}
