// Prints a recount.
import { sum } from "./lists.js";
import { hex } from "./wire.js";

/** @typedef {import("./recount.js").Report} Report */

/**
 * The exit status, as `referendum audit` gives it.
 * @param {Report} report
 */
export function statusOf({ findings }) {
  if (findings.some(({ kind }) => kind === "wrong")) return 2;
  return findings.some(({ kind }) => kind === "missing") ? 3 : 0;
}

const lastLines = {
  0: "PASSED: every total above is exactly what its ballots add up to.",
  2: "FAILED: the archive was altered, or an office broke a rule.",
  3: "INCOMPLETE: nothing is wrong, but the archive lacks files.",
};

/** @param {Report} report */
export function asJson({ m, totals, results, groups, findings, changes, blames }) {
  const rows = totals.map(({ referendum, seal, keptOut, voided }) => ({
    referendum: referendum.id,
    office: seal.office.id,
    counts: Object.fromEntries(referendum.options.map((option, i) => [option, seal.counts[i]])),
    no_answer: seal.noAnswer,
    not_served: seal.notServed - voided,
    voided,
    paper: seal.paper,
    uncounted: seal.uncounted,
    lodged: seal.lodged,
    spoilt: seal.spoilt,
    cut_short: seal.cutShort,
    cut_short_non_voters: seal.nonVoters,
    kept_out: m.lodging ? keptOut : null,
    tokens: seal.tokens,
    electorate: seal.electorate(seal.office),
    gaps: seal.gaps.map((gap) => gap.id),
  }));
  const outcomes = Object.fromEntries(groups.map(({ id, ...outcome }) => [id, outcome]));
  const decisions = Object.fromEntries(results.map(({ referendum, decision }) => [referendum.id, decision]));
  return { version: 1, manifest: hex(m.hash), totals: rows, decisions, groups: outcomes, findings, changes, blames };
}

/** @param {Report} report */
export function asText(report) {
  const fingerprint = hex(report.m.hash.subarray(0, 16)).replace(/.{4}(?=.)/g, "$& ");
  return [
    `Manifest ${fingerprint}\n`,
    ...report.results.map((result) => resultText(report.m, result)),
    ...report.groups.map(({ id, adopted }) => `The outcome of the group ${id}: ${adopted}.\n`),
    ...report.changes.flatMap(changeLines),
    ...report.findings.map(findingText),
    `Recounted ${report.totals.length} seals and judged ${report.blames} blames.`,
    lastLines[statusOf(report)],
  ].join("\n");
}

const amendedWords = { paper: "registered for paper", reinstated: "reinstated", newcomers: "added as newcomers", moved_in: "moved in", moved_out: "moved away" };

/**
 * @param {string} when
 * @param {Record<string, number | undefined>} [counts]
 */
function amendedLines(when, counts = {}) {
  const parts = Object.entries(amendedWords).flatMap(([key, words]) => (counts[key] ? [`${counts[key]} ${words}`] : []));
  return parts.length > 0 ? [`${when} the close: ${parts.join(", ")}`] : [];
}

/** @param {Report["changes"][number]} changes */
function changeLines({ office, referendum, cancelled, extensions, withdrawn, cards, roll, late, late_cancelled }) {
  const { lost = 0, died = 0, other = 0 } = late_cancelled ?? {};
  return [
    ...Object.entries(cancelled).map(([cause, n]) => `credentials cancelled with the cause ${cause}: ${n}`),
    ...amendedLines("before", { paper: cards, ...roll }),
    ...amendedLines("after", late),
    ...(late_cancelled ? [`credentials cancelled after the close: ${lost} lost and replaced, ${died} for a death, ${other} for another cause`] : []),
    ...extensions.map(({ closes, reason, paper }) => `voting${paper ? " on paper" : ""} was extended until ${closes}: ${JSON.stringify(reason)}`),
    ...(withdrawn ? [`the vote was WITHDRAWN before its close: ${JSON.stringify(withdrawn)}`] : []),
  ].map((text) => `order: office ${office}, referendum ${referendum}: ${text}`);
}

/**
 * @param {Report["m"]} m
 * @param {Report["results"][number]} result
 */
function resultText(m, { referendum, seal, decision, keptOut, book, voided }) {
  const row = (/** @type {number} */ n, /** @type {string} */ what) => `${String(n).padStart(12)}  ${what}\n`;
  const paper = book.sum(seal.office);
  const hasPaper = paper.returned > 0 || (m.lodging && (seal.paper > 0 || referendum.paperCloses));
  return [
    `${referendum.id}, at ${seal.office.id}: ${referendum.question}\n`,
    ...referendum.options.map((option, i) => row(seal.counts[i], option)),
    row(sum(seal.counts), `ballots, from ${seal.tokens} tokens and an electorate of ${seal.electorate(seal.office)}`),
    m.version >= 3 ? row(seal.noAnswer, "gave no answer") + row(seal.notServed - voided, "asked in time and were not served") : "",
    voided > 0 ? row(voided, "more were not served, and have since been registered for paper or cancelled") : "",
    m.lodging ? row(seal.lodged, "lodged their ballot; the others shuffled jointly") : "",
    seal.spoilt > 0 ? row(seal.spoilt, "lodgements were spoilt") : "",
    seal.uncounted > 0 ? row(seal.uncounted, "at most may have been kept out, which is all the non-voters of offices that could not count who was waiting") : "",
    seal.cutShort > 0 ? row(seal.cutShort, "offices stopped waiting while there were signs that voters were being kept out") : "",
    seal.weighed > 0 ? row(seal.nonVoters, `at most may have been kept out, which is all the non-voters in ${seal.weighed} of those offices`) : "",
    seal.interruptedAt.length > 0 ? row(seal.interruptedAt.length, "towns were interrupted around the deadline, and how many voters gave up there is not known") : "",
    seal.lossAt.length > 0 ? row(seal.lossAt.length, `towns went on after a loss of data, and may lack ballots that were saved: ${seal.lossAt.map(({ id }) => id).join(", ")}`) : "",
    seal.paper > 0 ? row(seal.paper, "vote on paper") : "",
    seal.gaps.length > 0 ? row(sum(seal.gaps.map(seal.electorate)), "voters are in offices recorded as failed") : "",
    paper.returned > 0 ? row(paper.received, `paper ballots were returned by ${paper.returned} of ${paper.towns} towns`) : "",
    ...(paper.returned > 0 ? referendum.options.map((option, i) => row(paper.counts[i], `${option}, on paper`)) : []),
    `  The ${referendum.rule.plurality ? "question" : "proposal"} is ${outcomeText(decision, referendum.options)}.\n`,
    decision.certified ? "  Officials have certified exactly these figures.\n" : "",
    !decision.certified && hasPaper ? "  That is provisional, since officials have not certified it.\n" : "",
    decision.could_change ? "  The voters whom the total leaves out could have changed that.\n" : "",
    m.lodging ? row(keptOut.notices, "non-voters have signed that they were kept out, which nobody can check") : "",
    m.lodging && keptOut.offices_not_asked > 0 ? row(keptOut.offices_not_asked, "offices have no list of them in the archive") : "",
  ].join("");
}

/** @param {import("./recount.js").Finding} finding */
function findingText({ kind, office, referendum, entry, text }) {
  const where = Object.entries({ office, referendum, entry }).filter(([, value]) => value !== undefined);
  return `${kind}: ${where.map((pair) => pair.join(" ")).join(", ")}: ${text}`;
}

/**
 * @param {{ carried: boolean | null, ground: string, dropped: number, leaders: number[] }} decision
 * @param {string[]} options
 */
function outcomeText({ carried, ground, dropped, leaders }, options) {
  if (leaders.length > 0) return `${carried ? "decided for" : "tied between"} ${leaders.map((option) => JSON.stringify(options[option])).join(" and ")}`;
  if (ground === "undecided") return `undecided, since ballots that were cast and dropped below the floor could have turned it: ${dropped} at most`;
  if (ground === "not_needed") return "undecided, since officials have certified the tie-break as not needed";
  if (ground === "withdrawn") return "undecided, since the vote was withdrawn";
  if (carried === null) return "undecided until the paper ballots are counted";
  return carried ? "carried" : `rejected: ${ground}`;
}
