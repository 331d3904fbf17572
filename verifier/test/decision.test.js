// Both programs must reach the same decision, and hold a seal's areas, paper and uncounted voters to the same rules.
import assert from "node:assert/strict";
import { test } from "node:test";
import { openArchive } from "../src/archive.js";
import { decideGroup } from "../src/groups.js";
import { recount } from "../src/recount.js";
import { signedList, townWeight, version } from "./federation.js";
import { referendum, written } from "./programs.js";
import { change, honestRuns, lie, publish } from "./publish.js";

/** @type {(...counts: number[]) => import("./publish.js").Story} The 46 ballots get these choices, and the rest no answer. */
const voting = (...counts) => {
  const choices = counts.flatMap((count, choice) => Array(count).fill(choice));
  return { choose: (n) => choices[n] ?? 3 };
};
const uncounted = { TOWN: change("uncounted 0", "uncounted 44") };
/** @param {number} offices */
const cutShort = (offices) => ({ TOWN: change("closed ", `cut-short ${offices}\nclosed `) });
/** @param {number} nonVoters */
const weighed = (nonVoters) => ({ TOWN: change("closed ", `cut-short 1\nnon-voters 1 ${nonVoters}\nclosed `) });
/** @param {Map<string, Buffer>} files Its towns say that nobody has left a notice. */
function withoutNotices(files) {
  const name = "referenda/rail/kept-out";
  for (const town of version >= 5 ? ["TOWN", "EMPTY"] : []) files.set(`offices/${town}/${name}`, signedList(town, name, []));
  return files;
}
const won = townWeight > 2 ? "carried" : "areas_missed";

for (const [name, story, ground, couldChange] of /** @type {[string, import("./publish.js").Story, string, boolean][]} */ ([
  ["no run", { runs: [] }, "no_ballots", false],
  ["no answers", voting(), "no_ballots", false],
  ["one ballot short of the quorum", voting(40), "quorum_missed", true],
  ["one run", { runs: honestRuns.slice(1), ...voting(0, 24) }, "quorum_missed", false],
  ["as many ballots, and tokens that gave none", { ...voting(46), entries: (entries) => void entries.splice(1, 22) }, "quorum_missed", true],
  ["blanks", voting(0, 0, 41), "only_blanks", false],
  ["a tie", voting(23, 23), "tie", false],
  ["a tie, and uncounted voters", { ...voting(23, 23), seal: uncounted }, "tie", true],
  ...(version >= 5 ? [["a tie, and a wait that was cut short", { ...voting(23, 23), seal: cutShort(1) }, "tie", true]] : []),
  ["more against", voting(20, 21), "outvoted", false],
  ["one ballot short of the share", voting(23, 22), "share_missed", true],
  ["just the share", voting(24, 21), won, true],
  ["all for", voting(46), won, townWeight <= 2],
  ...(version >= 5 ? [["all for, and the non-voters of a wait that was cut short", { ...voting(46), seal: weighed(44) }, won, true]] : []),
  ["all for, and uncounted voters", { ...voting(46), seal: uncounted }, won, true],
])) {
  test(`${name}: ${ground}`, (t) => {
    const dir = written(t, withoutNotices(publish(story)));
    const [{ decision }] = recount(openArchive(dir)).results;
    assert.deepEqual([decision.ground, decision.could_change], [ground, couldChange]);
    const audited = JSON.parse(referendum("audit", dir, "--json").stdout).decisions.rail;
    assert.deepEqual(decision, audited);
  });
}

lie("a misquoted area", /TOP.*area TOWN is misquoted/, { seal: { TOP: change(/(area .*) 16 15 /, "$1 17 14 ") } });
lie("an area left out", /TOP.*its areas are not/, { seal: { TOP: change(/area .*\n/, "") } });
lie("an area within a gap", /TOP.*its areas are not/, { seal: { TOP: change("gap ", `area sealed ISLE ${"1".repeat(64)}${" 0".repeat(version >= 5 ? 10 : 8)}\ngap `) } });
lie("paper without an order", /TOWN.*not that of the entries/, { seal: { TOWN: change("paper 0", "paper 1") } });
lie("some uncounted voters", /TOWN.*not of all its non-voters/, { seal: { TOWN: change("uncounted 0", "uncounted 43") } });
lie("too many uncounted voters", /TOWN.*than have no token/, { seal: { TOWN: change("uncounted 0", "uncounted 45") } });
lie("a parent hides the uncounted", /TOP.*not the sum/, { seal: { ...uncounted, TOP: change("uncounted 44", "uncounted 0") } });
if (version >= 5) lie("too few non-voters", /TOWN.*not of all its non-voters/, { seal: weighed(43) });
if (version >= 5) lie("a parent hides non-voters", /TOP.*not the sum/, { seal: { ...weighed(44), TOP: change("non-voters 1 44", "non-voters 1 4") } });
if (version >= 5) lie("a town that is cut short twice", /TOWN.*several were cut short/, { seal: cutShort(2) });
lie("a close at no time", /TOWN.*time does not exist/, { seal: { TOWN: change("1970-01-01", "1970-02-30") } });
lie("a parent's close", /MID.*slot of TOWN/, { seal: { MID: change("sealed ", "closed 1970-01-01T00:00:02Z\nsealed ") } });

test("a withdrawn tie-break holds up only a group that needs it", () => {
  /** @param {string} ground */
  const firm = (ground) => ({ ground, byAll: false, byPaper: false, undecided: false, withdrawn: false, mayHold: false });
  for (const mayHold of [false, true]) {
    const tieBreak = { ...firm("carried"), byAll: true, withdrawn: true, mayHold };
    assert.equal(decideGroup([firm("carried"), firm("outvoted"), tieBreak]).adopted, "initiative");
    assert.equal(decideGroup([firm("carried"), firm("carried"), tieBreak]).adopted, mayHold ? "awaits_paper" : "withdrawn");
  }
});
