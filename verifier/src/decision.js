// Applies a referendum's rule to its district's seal and returns: "Decision" in docs/formats.md.
import { uncountedIn } from "./filing.js";
import { sum } from "./lists.js";
import { within } from "./manifest.js";
import { stretchesOf } from "./owing.js";
import { addedOf } from "./seal.js";

/** @typedef {import("./book.js").Book} Book */
/** @typedef {import("./manifest.js").Office} Office */
/** @typedef {import("./rule.js").Rule} Rule */
/** @typedef {import("./seal.js").Seal} Seal */
/** @typedef {{ side: "pro" | "against", onlyPaper: boolean, unopened?: "pro" | "against" }} Supposed That side gets the voters whom the total leaves out, or those on paper. */

/**
 * @param {import("./rule.js").Share} share
 * @param {number} whole
 */
function needs({ n, d, exceed }, whole) {
  if (d === 0) return 0;
  return Number((BigInt(whole) * BigInt(n) + BigInt(exceed ? d : d - 1)) / BigInt(d));
}

/**
 * @param {Rule} rule
 * @param {Seal} seal
 * @param {Book} book
 * @param {boolean} ended Whether no return is awaited.
 * @param {(town: Office) => number | undefined} noticesAt Undefined where the archive has no list of them.
 */
export function standingOf(rule, seal, book, ended, noticesAt = () => 0) {
  const offices = [seal.office, ...rule.areas.map(({ office }) => office)];
  const counted = offices.map((office) => leftOut(seal, office, book, ended));
  const noticed = offices.map((office) => {
    const sealed = townsOf(office).filter((town) => !seal.gaps.some((gap) => within(town, gap)));
    return leftOut(seal, office, book, ended, sum(sealed.map((town) => noticesAt(town) ?? seal.electorate(town) + addedOf(seal))));
  });
  const decision = apply(rule, seal, counted);
  /** @type {(voters: typeof counted, onlyPaper: boolean) => boolean} */
  const turns = (voters, onlyPaper) => {
    const [allFor, allAgainst] = [apply(rule, seal, voters, { side: "pro", onlyPaper }), apply(rule, seal, voters, { side: "against", onlyPaper })];
    if (rule.tieBreak) return allFor.ground !== allAgainst.ground;
    return decision.carried ? !allAgainst.carried : allFor.carried;
  };
  const everywhere = seal.withdrawn + sum(seal.gaps.map(seal.electorate)) === seal.electorate(seal.office);
  /** @type {(unopened: "pro" | "against") => boolean} */
  const holds = (unopened) => {
    const [allFor, allAgainst] = [apply(rule, seal, counted, { side: "pro", onlyPaper: false, unopened }), apply(rule, seal, counted, { side: "against", onlyPaper: false, unopened })];
    return rule.tieBreak ? allFor.ground === allAgainst.ground : allFor.carried === allAgainst.carried;
  };
  const mayHold = !everywhere && (counted[0].awaited > 0 || holds("pro") || holds("against"));
  return { ...decision, mayHold, byAll: turns(noticed, false), byPaper: turns(counted, true), withdrawn: seal.withdrawn > 0 && (turns(counted, false) || everywhere) };
}

/** @param {Parameters<typeof standingOf>} vote It gives what may be published. */
export function decide(...vote) {
  const { byAll, byPaper, withdrawn, mayHold, ...decision } = standingOf(...vote);
  const stated = withdrawn || byPaper ? { ...decision, carried: null, ground: withdrawn && !mayHold ? "withdrawn" : "awaits_paper" } : decision;
  return { ...stated, could_change: byAll };
}

/**
 * Whether so many of a town's unopened ballots turn the outcome, with the others' for the proposal up to some town, and against it from there on.
 * @param {Seal} seal
 * @param {Book} book
 * @param {import("./filing.js").Town} town
 * @param {number} ballots
 */
export function decides(seal, book, town, ballots) {
  const { rule } = book.rules.referendum;
  if (seal.withdrawn > 0 && !standingOf(rule, seal, book, true).mayHold) return false;
  const offices = [seal.office, ...rule.areas.map(({ office }) => office)];
  let counted = offices.map((office) => leftOut(seal, office, book, true));
  /** @type {(from: Office, n: number) => typeof counted} */
  const favoured = (from, n) => counted.map((one, i) =>
    (within(from, offices[i]) ? { ...one, unopened: one.unopened - n, counts: one.counts.map((c, option) => (option === rule.proposal ? c + n : c)) } : one));
  /** @type {Supposed[]} */
  const cases = seal.withdrawn > 0 ? [{ side: "against", onlyPaper: false }, { side: "pro", onlyPaper: false, unopened: "against" }] : [{ side: "against", onlyPaper: true }];
  const turns = () => cases.some((supposed) => {
    const [before, after] = [counted, favoured(town.office, ballots)].map((all) => apply(rule, seal, all, supposed));
    return rule.tieBreak ? before.ground !== after.ground : before.carried !== after.carried;
  });
  for (const made of book.townsOf(seal.office).flatMap((other) => book.settled(other) ?? [])) {
    if (made.town === town || made.count || made.host) continue;
    if (turns()) return true;
    counted = favoured(made.town.office, uncountedIn(made));
  }
  return turns();
}

/**
 * @param {Rule} rule
 * @param {Seal} seal
 * @param {ReturnType<typeof leftOut>[]} counted The district, and then each of its areas.
 * @param {Supposed} [supposed]
 */
function apply(rule, seal, counted, supposed) {
  const [{ pro, against, blanks }, ...inAreas] = counted.map((office) => votesIn(rule, office, supposed));
  const won = rule.areas.filter((_, i) => inAreas[i].pro > inAreas[i].against);
  const [areas, areasWon] = [rule.areas, won].map((list) => sum(list.map(({ weight }) => weight)));
  const [forNeeded, quorum, areasNeeded] = [needs(rule.majority, pro + against), needs(rule.quorum, seal.electorate(seal.office)), needs(rule.areaMajority, areas)];
  // A tie-break goes by the difference between the two texts' sums of shares, over their common denominator.
  const areasLost = sum(rule.areas.map(({ weight }, i) => (inAreas[i].pro < inAreas[i].against ? weight : 0)));
  const lead = BigInt(pro - against) * BigInt(areas || 1) + BigInt(areasWon - areasLost) * BigInt(pro + against);
  const shortfalls = {
    tie: pro < forNeeded && pro === against,
    outvoted: pro < forNeeded && pro < against,
    share_missed: pro < forNeeded,
    areas_missed: areasWon < areasNeeded,
  };
  const grounds = {
    no_ballots: pro + against + blanks === 0,
    quorum_missed: pro + against + blanks < quorum,
    only_blanks: pro + against === 0,
    ...(rule.tieBreak ? { tie: lead === 0n, outvoted: lead < 0n } : shortfalls),
  };
  const ground = Object.entries(grounds).find(([, fits]) => fits)?.[0] ?? "carried";
  const needed = { for_needed: forNeeded, quorum_ballots: quorum, areas_needed: areasNeeded };
  return { carried: ground === "carried", ground, for: pro, against, areas, areas_won: areasWon, ...needed };
}

/**
 * The ballots of an office, online and on paper together, and the voters who are in neither count.
 * @param {Seal} seal
 * @param {Office} office The district, or one of its areas.
 * @param {Book} book
 * @param {boolean} ended
 * @param {number} notices How many more are taken as not served.
 */
export function leftOut(seal, office, book, ended, notices = 0) {
  const total = office === seal.office ? seal : seal.quoted.get(office)?.total;
  const gaps = total ? seal.gaps.filter((gap) => within(gap, office)) : [office];
  const [paper, failed, lost] = [book.sum(office), book.sum(...gaps), sum(gaps.map(seal.electorate))];
  const [registered, unsettled, polls] = [paper.accounted - failed.accounted, paper.unsettled - failed.unsettled, book.rules.referendum.paperCloses];
  const added = total ? addedOf(total) : 0;
  const absent = less(seal.electorate(office) + added, lost + (total?.tokens ?? 0) + registered);
  const awaited = ended ? 0 : sum(stretchesOf(seal, office, book).map((stretch) => stretch.awaited));
  const due = ended ? [] : gaps.flatMap((gap) => book.unsettled(gap)).filter((town) => polls || book.of(town).length > 0);
  const fromFailed = sum(due.map(({ electorate }) => electorate));
  const failedReserves = sum([...new Set(due.map((town) => town.office))].map(({ reserve }) => reserve));
  // Offices that were cut short and do not give their non-voters are taken to be the largest.
  const unweighed = total ? total.cutShort - total.weighed : 0;
  const mostKeptOut = unweighed ? added + sum(townsOf(office).map(seal.electorate).sort((a, b) => b - a).slice(0, unweighed)) : 0;
  const shutOut = seal.withdrawn > 0 ? paper.shutOut - failed.shutOut : 0;
  return {
    ...paper,
    counts: paper.counts.map((n, option) => n + (total?.counts[option] ?? 0)),
    awaited: awaited + fromFailed + failedReserves,
    missing: less(lost, failed.received + fromFailed),
    notServed: Math.min(total ? total.notServed + total.uncounted + total.nonVoters + mostKeptOut + notices : 0, less(absent, Math.min(awaited, unsettled + added))) + shutOut,
  };
}

/** @type {(office: Office) => Office[]} */
const townsOf = (office) => (office.children.length > 0 ? office.children.flatMap(townsOf) : [office]);

/** @type {(a: number, b: number) => number} */
const less = (a, b) => Math.max(a - b, 0);

/**
 * @param {Rule} rule
 * @param {ReturnType<typeof leftOut>} office
 * @param {Supposed} [supposed]
 */
function votesIn(rule, { counts, blank, invalid, contested, unopened, awaited, missing, notServed }, supposed) {
  const [pro, blanks] = [counts[rule.proposal], sum(counts.filter((_, option) => rule.blanks.includes(option)))];
  const votes = { pro, against: sum(counts) - pro - blanks, blanks: blanks + blank + invalid + contested + unopened };
  if (!supposed) return votes;
  const [cast, others] = supposed.onlyPaper ? [unopened, awaited] : [unopened + contested, awaited + missing + notServed];
  votes[supposed.side] += cast - unopened + others;
  votes[supposed.unopened ?? supposed.side] += unopened;
  votes.blanks -= cast;
  return votes;
}
