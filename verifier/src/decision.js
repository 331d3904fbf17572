// Applies a referendum's rule to its district's seal and returns: "Decision" in docs/formats.md.
import { Missing } from "./fault.js";
import { uncountedIn } from "./filing.js";
import { mayHaveLateOrders } from "./late.js";
import { sum } from "./lists.js";
import { within } from "./manifest.js";
import { stretchesOf } from "./owing.js";
import { addedOf, withdrawnAndSealed } from "./seal.js";

/** @typedef {import("./book.js").Book} Book */
/** @typedef {import("./manifest.js").Office} Office */
/** @typedef {import("./rule.js").Rule} Rule */
/** @typedef {import("./seal.js").Seal} Seal */
/** @typedef {"awaited" | "unopened" | "contested" | "missing" | "notServed" | "dropped" | "noBallot"} Group */
/**
 * Some groups that the total leaves out are taken to have chosen one option, or to have spoilt their ballots if none is given.
 * @typedef {{ who: Group[], option?: number, unopenedFor?: number }} Supposed
 */

/** @type {Record<string, Group[]>} */
const groups = { paper: ["awaited", "unopened"], neverCounted: ["contested", "missing", "notServed"], dropped: ["dropped"] };
/** @type {Supposed} */
const nobody = { who: [] };

/** @type {(rule: Rule, ...who: Group[][]) => Supposed[]} */
const ways = (rule, ...who) => rule.sides.map((option) => ({ who: who.flat(), option }));

/** @type {(rule: Rule, decision: ReturnType<typeof apply>) => string} A proposal has two outcomes, a tie-break three, and a plurality one for each set of leaders. */
const outcomeOf = (rule, { carried, ground, leaders }) => (rule.tieBreak ? ground : `${carried} ${leaders}`);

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
  seal = book.knowing(seal);
  const offices = [seal.office, ...rule.areas.map(({ office }) => office)];
  const counted = offices.map((office) => leftOut(seal, office, book, ended));
  const noticed = offices.map((office) => {
    const sealed = townsOf(office).filter((town) => !seal.gaps.some((gap) => within(town, gap)));
    return leftOut(seal, office, book, ended, sum(sealed.map((town) => noticesAt(town) ?? seal.electorate(town) + addedOf(seal))));
  });
  /** @type {(voters: typeof counted, cases: Supposed[]) => boolean} */
  const agree = (voters, cases) => new Set(cases.map((supposed) => outcomeOf(rule, apply(rule, seal, voters, supposed)))).size === 1;
  /** @type {(voters: typeof counted, ...who: Group[][]) => boolean} */
  const turns = (voters, ...who) => !agree(voters, [nobody, ...ways(rule, ...who)]);
  /** @type {(cases: Supposed[]) => boolean} */
  const paperCanSettle = (cases) => counted[0].awaited > 0 || rule.sides.some((unopenedFor) => agree(counted, cases.map((supposed) => ({ ...supposed, unopenedFor }))));
  const everywhere = withdrawnAndSealed(seal) + sum(seal.gaps.map(seal.electorate)) === seal.electorate(seal.office);
  const withdrawn = seal.withdrawn > 0 && (turns(counted, groups.paper, groups.neverCounted) || everywhere);
  const { dropped } = counted[0];
  const weighsDropped = dropped > 0 && !withdrawn;
  const open = turns(counted, groups.paper, weighsDropped ? groups.dropped : []);
  const undecided = open && weighsDropped && !paperCanSettle([nobody, ...ways(rule, groups.dropped)]);
  const decision = apply(rule, seal, counted, nobody);
  if (weighsDropped && !open && !decision.carried) decision.ground = apply(rule, seal, counted, { who: groups.dropped }).ground;
  const [mayHold, mayOpen] = [[nobody], []].map((more) => !everywhere && paperCanSettle([...more, ...ways(rule, groups.neverCounted)]));
  return { ...decision, dropped, mayHold, mayOpen, byAll: turns(noticed, groups.paper, groups.neverCounted, ["noBallot"]), byPaper: open && !undecided, undecided, withdrawn };
}

/** @param {Parameters<typeof standingOf>} vote It gives what may be published. */
export function decide(...vote) {
  const { byAll, byPaper, undecided, withdrawn, mayHold, mayOpen, ...decision } = standingOf(...vote);
  const reasons = { not_needed: vote[2].endedAs.needless, withdrawn: withdrawn && !mayHold, awaits_paper: withdrawn || byPaper, undecided };
  const ground = Object.entries(reasons).find(([, fits]) => fits)?.[0];
  return { ...decision, ...(ground ? { carried: null, ground, leaders: [] } : {}), could_change: byAll };
}

/**
 * Whether so many of a town's unopened ballots turn the outcome, with the others' for one side up to some town, and for another from there on.
 * @param {Seal} seal
 * @param {Book} book
 * @param {import("./filing.js").Town} town
 * @param {number} ballots
 */
export function decides(seal, book, town, ballots) {
  const { rule } = book.rules.referendum;
  seal = book.knowing(seal);
  if (seal.withdrawn > 0 && !standingOf(rule, seal, book, true).mayOpen) return false;
  const offices = [seal.office, ...rule.areas.map(({ office }) => office)];
  const cases = seal.withdrawn > 0 ? ways(rule, groups.neverCounted) : [nobody, ...ways(rule, groups.dropped)];
  /** @type {(unopenedFor: number, side: number) => boolean} */
  const decidesBetween = (unopenedFor, side) => {
    let counted = offices.map((office) => leftOut(seal, office, book, true));
    /** @type {(from: Office, n: number) => typeof counted} */
    const favoured = (from, n) => counted.map((one, i) =>
      (within(from, offices[i]) ? { ...one, unopened: one.unopened - n, counts: one.counts.map((c, option) => (option === side ? c + n : c)) } : one));
    const turns = () => cases.some((supposed) => {
      const [before, after] = [counted, favoured(town.office, ballots)].map((all) => outcomeOf(rule, apply(rule, seal, all, { ...supposed, unopenedFor })));
      return before !== after;
    });
    for (const made of book.townsOf(seal.office).flatMap((other) => book.settled(other) ?? [])) {
      if (made.town === town || made.count || made.host) continue;
      if (turns()) return true;
      counted = favoured(made.town.office, uncountedIn(made));
    }
    return turns();
  };
  return rule.sides.some((side, i) => rule.sides.slice(0, i).some((other) => decidesBetween(other, side)));
}

/**
 * @param {Rule} rule
 * @param {Seal} seal
 * @param {ReturnType<typeof leftOut>[]} counted The district, and then each of its areas.
 * @param {Supposed} supposed
 */
function apply(rule, seal, counted, supposed) {
  const [{ pro, against, blanks, leaders }, ...inAreas] = counted.map((office) => votesIn(rule, office, supposed));
  const won = rule.areas.filter((_, i) => inAreas[i].pro > inAreas[i].against);
  const [areas, areasWon] = [rule.areas, won].map((list) => sum(list.map(({ weight }) => weight)));
  const [forNeeded, quorum, areasNeeded] = [rule.plurality ? 0 : needs(rule.majority, pro + against), needs(rule.quorum, seal.electorate(seal.office)), needs(rule.areaMajority, areas)];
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
    ...(rule.tieBreak ? { tie: lead === 0n, outvoted: lead < 0n } : rule.plurality ? { tie: leaders.length > 1, chosen: true } : shortfalls),
  };
  const ground = Object.entries(grounds).find(([, fits]) => fits)?.[0] ?? "carried";
  const needed = { for_needed: forNeeded, quorum_ballots: quorum, areas_needed: areasNeeded };
  const leads = rule.plurality && ["tie", "chosen"].includes(ground);
  return { carried: ["carried", "chosen"].includes(ground), ground, leaders: leads ? leaders : [], for: pro, against, areas, areas_won: areasWon, ...needed };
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
  // A desk can give out its whole reserve after the seal.
  const counts = (/** @type {Office} */ box) => !gaps.some((gap) => within(box, gap)) && book.townsOf(box).length > 0;
  const allowsForLate = book.endedAs.version >= 4 && mayHaveLateOrders(book.rules.m, book.rules.referendum);
  const mostAdded = allowsForLate ? Math.max(added, sum(townsOf(office).filter(counts).map(({ reserve }) => reserve))) : added;
  const absent = less(seal.electorate(office) + mostAdded, lost + (total?.tokens ?? 0) + registered);
  const awaited = ended ? 0 : sum(stretchesOf(seal, office, book).map((stretch) => stretch.awaited));
  const due = ended ? [] : gaps.flatMap((gap) => book.unsettled(gap)).filter((town) => polls || book.of(town).length > 0);
  const fromFailed = sum(due.map(({ electorate }) => electorate));
  const failedReserves = sum([...new Set(due.map((town) => town.office))].map(({ reserve }) => reserve));
  // Offices that were cut short and do not give their non-voters are taken to be the largest.
  const unweighed = total ? total.cutShort - total.weighed : 0;
  const mostKeptOut = unweighed ? added + sum(townsOf(office).map(seal.electorate).sort((a, b) => b - a).slice(0, unweighed)) : 0;
  const mostLost = sum(seal.lossAt.filter((town) => within(town, office)).map((town) => seal.electorate(town) + town.reserve));
  const shutOut = seal.withdrawn > 0 ? paper.shutOut - failed.shutOut : 0;
  const notServed = Math.min(total ? total.notServed - total.voided - gaveWay(seal, office, book) + total.uncounted + total.nonVoters + mostKeptOut + mostLost + notices : 0, less(absent, Math.min(awaited, unsettled + mostAdded)));
  return {
    ...paper,
    counts: paper.counts.map((n, option) => n + (total?.counts[option] ?? 0)),
    awaited: awaited + fromFailed + failedReserves,
    missing: less(lost, failed.received + fromFailed),
    notServed: notServed + shutOut,
    noBallot: total ? total.tokens - sum(total.counts) - total.noAnswer : 0,
    dropped: total && book.endedAs.version >= 3 ? Math.min(droppedAt(book.rules.m, seal, office), book.statedDropped(office), notServed) : 0,
  };
}

/**
 * The ballots that were dropped below the floor. A seal of version 4 does not count them, so they come from the towns' tallies.
 * @param {import("./manifest.js").Manifest} m
 * @param {Seal} seal
 * @param {Office} office
 * @returns {number}
 */
export function droppedAt(m, seal, office) {
  const total = office === seal.office ? seal : seal.quoted.get(office)?.total;
  if (!m.lodging || !total?.notServed) return 0;
  if (m.version >= 6) return total.dropped;
  if (total.tokens === 0) return total.notServed;
  if (office === seal.office || office.children.length === 0) return sum(office.children.map((child) => droppedAt(m, seal, child)));
  const nearer = seal.beneath?.find((child) => within(office, child.office));
  if (!nearer) throw new Missing(`a seal is missing that tells how many ballots were dropped in ${office.id}`);
  return droppedAt(m, nearer, office);
}

/** @type {(office: Office) => Office[]} */
const townsOf = (office) => (office.children.length > 0 ? office.children.flatMap(townsOf) : [office]);

/** @type {(a: number, b: number) => number} */
const less = (a, b) => Math.max(a - b, 0);

/**
 * @param {Rule} rule
 * @param {ReturnType<typeof leftOut>} office
 * @param {Supposed} supposed
 */
function votesIn(rule, office, { who, option, unopenedFor }) {
  const counts = [...office.counts];
  const supposed = sum(who.map((group) => office[group]));
  let others = office.blank + office.invalid + (who.includes("contested") ? 0 : office.contested);
  if (option === undefined) others += supposed;
  else counts[option] += supposed;
  if (unopenedFor !== undefined) counts[unopenedFor] += office.unopened;
  else if (!who.includes("unopened")) others += office.unopened;
  const blanks = sum(rule.blanks.map((blank) => counts[blank]));
  const pro = rule.plurality ? Math.max(...rule.sides.map((side) => counts[side])) : counts[rule.proposal];
  return { pro, against: sum(counts) - pro - blanks, blanks: blanks + others, leaders: rule.sides.filter((side) => counts[side] === pro) };
}

/**
 * Counts those whom a seal has as not served, and whom a certificate takes off because they have since taken paper or been cancelled.
 * @param {import("./seal.js").Seal} seal
 * @param {import("./manifest.js").Office} office
 * @param {import("./book.js").Book} book
 */
export function gaveWay(seal, office, book) {
  return book.droppedMayGiveWay ? less(droppedAt(book.rules.m, seal, office), book.statedDropped(office)) : 0;
}
