// What follows from several published counts together: "Return" in docs/formats.md.
import { isDeepStrictEqual } from "node:util";
import { sum } from "./lists.js";

/** @typedef {import("./filing.js").Return} Return */
/** @typedef {Map<import("./filing.js").Town, number>} Pile The opened ballots of a count, by town. */

const prime = 2 ** 26 - 5;

/** @type {(made: Return) => Pile} */
const pileOf = ({ count, town, received, guests }) => (count && received > count.contested ? new Map(guests).set(town, received - count.contested) : guests);

/** @type {(pile: Pile, made: Return) => boolean} */
const meets = (pile, made) => [...pileOf(made).keys()].some((town) => pile.has(town));

/** @type {(a: Return, b: Return) => boolean} */
const repeats = (a, b) => isDeepStrictEqual(a.count, b.count) && meets(pileOf(a), b);

/** @type {(made: Return, published: Return[]) => boolean} Whether a count that no later one repeats has ballots of one of its towns. */
export const wasCounted = (made, published) => published.some((other, i) => meets(pileOf(made), other) && !published.slice(i + 1).some((later) => repeats(other, later)));

/** @type {(a: Pile, b: Pile) => number[]} The ballots of the towns that only the one has, and only the other. */
export const differences = (a, b) => [[a, b], [b, a]].map(([one, other]) => sum([...one].map(([town, n]) => (other.has(town) ? 0 : n))));

/**
 * @param {Return} made
 * @param {Return[]} published In the book's order.
 * @param {import("./filing.js").Filings} rules
 */
export function showsTooFew(made, published, rules) {
  const own = pileOf(made);
  /** @type {Return[]} */
  let linked = [];
  let ballots = own;
  for (let known = 0; known < ballots.size; ) {
    known = ballots.size;
    linked = published.filter((other) => meets(ballots, other));
    ballots = new Map([...linked, made].flatMap((one) => [...pileOf(one)]));
  }
  if (linked.length === 0 || linked.some((other) => repeats(made, other))) return false;
  if (rules.belowFloor(made)) return made.guests.size === 0 && wasOnlyMixed(made.town, published);
  const towns = [...ballots].sort(([, a], [, b]) => b - a);
  const [first, ...others] = [made, ...linked].map(pileOf).map((pile) => towns.map(([town]) => Number(pile.has(town))));
  const sizes = towns.map(([, n]) => n);
  const uncorrected = others.filter((_, i) => !linked.slice(i + 1).some((later) => repeats(linked[i], later)));
  if (leaves(sizes, 0, first, uncorrected)) return false;
  return linked.some((other) => meets(own, other) && differences(own, pileOf(other)).some((n) => rules.tooFew(n))) || leaves(sizes, rules.m.paperFloor - 1, first, others);
}

/**
 * Whether a town's ballots were counted with others, and never alone.
 * @param {import("./filing.js").Town} town
 * @param {Return[]} published
 */
function wasOnlyMixed(town, published) {
  const last = new Map(published.toSorted((a, b) => a.revision - b.revision).map((made) => [made.town, made]));
  const hasBallots = (/** @type {Return | undefined} */ now) => !now?.count || now.received > now.count.contested;
  if (published.some((made) => made.guests.size === 0 && pileOf(made).has(town))) return false;
  return published.some((made, i) => pileOf(made).has(town) && !published.slice(i + 1).some((later) => repeats(made, later)) &&
    [...pileOf(made).keys()].some((other) => other !== town && hasBallots(last.get(other))));
}

/**
 * Whether multiples of the others can be taken from a count so that at most so many ballots remain in it.
 * @param {number[]} ballots Of each town.
 * @param {number} most
 * @param {number[]} count How often it has each town.
 * @param {number[][]} others
 * @param {number} [town] Those before it are dealt with.
 * @returns {boolean}
 */
function leaves(ballots, most, count, others, town = 0) {
  if (most < 0 || town === ballots.length) return most >= 0;
  const by = others.find((other) => other[town] !== 0);
  if (!by) return leaves(ballots, count[town] ? most - ballots[town] : most, count, others, town + 1);
  const cancel = (/** @type {number[]} */ row) => row.map((n, i) => (((n * by[town]) % prime) + (((prime - by[i]) * row[town]) % prime)) % prime);
  return leaves(ballots, most, cancel(count), others.filter((other) => other !== by).map(cancel), town + 1) || leaves(ballots, most - ballots[town], count, others, town + 1);
}
