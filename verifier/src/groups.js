// An initiative, its counter-proposal and the tie-break: "Groups" in docs/manifest.md and docs/formats.md.
import { must } from "./fault.js";

/** @typedef {import("./manifest.js").Referendum} Referendum */
/** @typedef {{id: string, first: number}} Group */
/** @typedef {{ground: string, byAll: boolean, byPaper: boolean, undecided: boolean, withdrawn: boolean, mayHold: boolean}} Standing How the ballots so far decide, and who could change that. */

/**
 * Checks the groups, and marks the rule of each tie-break.
 * @param {Group[]} groups
 * @param {Referendum[]} referenda
 */
export function linkGroups(groups, referenda) {
  groups.forEach(({ first }, i) => {
    must(first + 3 <= referenda.length && (i === 0 || first >= groups[i - 1].first + 3), "the groups are out of order, or lack a referendum");
    const shared = referenda.slice(first, first + 3).map(({ district, classes, places, opens, closes, paperCloses, firm, paperDeadline, rule }) =>
      JSON.stringify([district.id, classes, places, opens, closes, paperCloses, firm, paperDeadline, rule.areas.map(({ office, weight }) => [office.id, weight])]));
    must(new Set(shared).size === 1, "the questions of a group differ in their voters, times or areas");
    must(referenda.slice(first, first + 3).every(({ rule }) => !rule.plurality), "a question of a group has no proposal");
    const { rule, options } = referenda[first + 2];
    const simple = [rule.majority, ...(rule.areas.length > 0 ? [rule.areaMajority] : [])].every(({ n, d, exceed }) => n === 1 && d === 2 && exceed);
    must(simple && rule.quorum.d === 0 && options.length - rule.blanks.length === 2, "a tie-break is not a plain choice between two");
    rule.tieBreak = true;
  });
}

/** @type {(initiative: boolean, counter: boolean, tieBreak: string) => string} */
function adopt(initiative, counter, tieBreak) {
  if (initiative && counter) return { carried: "initiative", outvoted: "counter_proposal" }[tieBreak] ?? "tie";
  if (initiative) return "initiative";
  return counter ? "counter_proposal" : "neither";
}

/** @param {Standing[]} texts Whether the adoption can depend on the tie-break. */
export function tieBreakMatters(texts) {
  const bothMayPass = texts.every((text) => (text.withdrawn ? text.mayHold : text.ground === "carried" || text.byPaper || text.undecided));
  return bothMayPass && !texts.every(({ undecided }) => undecided);
}

/** @param {Standing[]} three */
export function decideGroup(three) {
  const [initiative, counter] = three.map(({ ground }) => ground === "carried");
  const stands = adopt(initiative, counter, three[2].ground);
  /** @param {(standing: Standing) => boolean} open */
  const turns = (open) => {
    const [first, second] = [initiative, counter].map((passed, i) => (open(three[i]) ? [true, false] : [passed]));
    const grounds = open(three[2]) ? ["carried", "outvoted"] : [three[2].ground];
    return first.some((a) => second.some((b) => grounds.some((ground) => adopt(a, b, ground) !== stands)));
  };
  const needed = initiative && counter && !three[0].withdrawn && !three[1].withdrawn ? three : three.slice(0, 2);
  const bothHavePassed = three.slice(0, 2).every(({ ground, byPaper, undecided }) => ground === "carried" && !byPaper && !undecided);
  const open = turns(({ byPaper, undecided }) => byPaper || undecided);
  const reasons = {
    withdrawn: needed.some(({ withdrawn, mayHold }) => withdrawn && !mayHold),
    awaits_paper: needed.some(({ withdrawn }) => withdrawn) || (open && three.slice(0, tieBreakMatters(three.slice(0, 2)) ? 3 : 2).some(({ byPaper }) => byPaper)),
    undecided: open,
  };
  const unstated = Object.entries(reasons).find(([, fits]) => fits)?.[0];
  return { adopted: unstated || stands, by_tie_break: !unstated && bothHavePassed, could_change: turns(({ byAll }) => byAll) };
}
