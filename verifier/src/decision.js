// Applies a referendum's rule to its district's seal: "Decision" in docs/formats.md.
import { sum } from "./lists.js";
import { within } from "./manifest.js";

/** @typedef {import("./rule.js").Rule} Rule */
/** @typedef {import("./seal.js").Seal} Seal */
/** @typedef {{ side: "pro" | "against", onlyPaper: boolean }} Supposed That side gets the voters whom the total leaves out, or those on paper. */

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
 */
export function decide(rule, seal) {
  const decision = apply(rule, seal);
  const side = decision.carried ? "against" : "pro";
  const [byAll, byPaper] = [false, true].map((onlyPaper) => apply(rule, seal, { side, onlyPaper }).carried !== decision.carried);
  const everywhere = seal.withdrawn + sum(seal.gaps.map(seal.electorate)) === seal.electorate(seal.office);
  const withdrawn = seal.withdrawn > 0 && (byAll || everywhere);
  const stated = withdrawn || byPaper ? { ...decision, carried: null, ground: withdrawn ? "withdrawn" : "awaits_paper" } : decision;
  return { ...stated, could_change: byAll };
}

/**
 * @param {Rule} rule
 * @param {Seal} seal
 * @param {Supposed} [supposed]
 */
function apply(rule, seal, supposed) {
  const { pro, against, blanks } = votesIn(rule, seal, seal.office, supposed);
  const won = rule.areas.filter(({ office }) => {
    const votes = votesIn(rule, seal, office, supposed);
    return votes.pro > votes.against;
  });
  const [areas, areasWon] = [rule.areas, won].map((list) => sum(list.map(({ weight }) => weight)));
  const [forNeeded, quorum, areasNeeded] = [needs(rule.majority, pro + against), needs(rule.quorum, seal.electorate(seal.office)), needs(rule.areaMajority, areas)];
  const grounds = {
    no_ballots: pro + against + blanks === 0,
    quorum_missed: pro + against + blanks < quorum,
    only_blanks: pro + against === 0,
    tie: pro < forNeeded && pro === against,
    outvoted: pro < forNeeded && pro < against,
    share_missed: pro < forNeeded,
    areas_missed: areasWon < areasNeeded,
  };
  const ground = Object.entries(grounds).find(([, fits]) => fits)?.[0] ?? "carried";
  const needed = { for_needed: forNeeded, quorum_ballots: quorum, areas_needed: areasNeeded };
  return { carried: ground === "carried", ground, for: pro, against, areas, areas_won: areasWon, ...needed };
}

/**
 * @param {Rule} rule
 * @param {Seal} seal
 * @param {import("./manifest.js").Office} office The district, or one of its areas.
 * @param {Supposed} [supposed]
 */
function votesIn(rule, seal, office, supposed) {
  const total = office === seal.office ? seal : seal.quoted.get(office)?.total;
  const counts = total?.counts ?? [];
  const [pro, blanks] = [counts[rule.proposal] ?? 0, sum(counts.filter((_, option) => rule.blanks.includes(option)))];
  const votes = { pro, against: sum(counts) - pro - blanks, blanks };
  const missing = sum(seal.gaps.filter((gap) => within(gap, office)).map(seal.electorate));
  if (supposed?.onlyPaper) votes[supposed.side] += total?.paper ?? 0;
  else if (supposed) votes[supposed.side] += total ? missing + total.notServed + total.uncounted + total.paper : seal.electorate(office);
  return votes;
}
