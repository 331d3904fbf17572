// Seals and declarations of failure: docs/formats.md.
import { electorateOf } from "./classes.js";
import { sha256 } from "./crypto.js";
import { isDisowned } from "./cutoffs.js";
import { must } from "./fault.js";
import { ascending, between, sum } from "./lists.js";
import { runVersionOf, within } from "./manifest.js";
import { rootOf } from "./merkle.js";
import { takeEvening } from "./shutting.js";
import { signedBody } from "./statement.js";
import { Document, hash, Lines, number } from "./text.js";
import { hex } from "./wire.js";

/** @typedef {import("./manifest.js").Manifest} Manifest */
/** @typedef {import("./manifest.js").Office} Office */
/** @typedef {import("./manifest.js").Referendum} Referendum */
/** @typedef {Record<"tokens" | "noAnswer" | "notServed" | "dropped" | "voided" | "paper" | "uncounted" | "lodged" | "spoilt" | "cutShort" | "weighed" | "nonVoters", number> & {counts: number[], roll: import("./orders.js").RollChanges}} Total */
/** @typedef {{child: Office, line: string, hash: string, total?: Total}} Slot A failed slot has no total. */
/**
 * @typedef {object} Tree
 * @property {Office} office
 * @property {(office: Office) => number} electorate In the seal's referendum.
 * @property {string} hash
 * @property {number} size
 * @property {string} root
 * @property {import("./shutting.js").Evening} evening
 * @property {string} [closing] Its hash, at a municipal office with an encrypted ballot.
 * @property {number} withdrawn The electorate of the offices at which the vote was withdrawn.
 * @property {Office[]} withdrawnAt The towns beneath a parent that it names as withdrawn.
 * @property {Office[]} interruptedAt The same, as interrupted.
 * @property {Office[]} lossAt The towns, here or beneath, whose officials have accepted a loss of saved ballots.
 * @property {Slot[]} slots
 * @property {Map<Office, Slot>} quoted The slots, and those of the areas further down.
 * @property {Office[]} gaps
 * @property {Seal[]} [beneath] Its children's seals, once they have been read.
 */
/** @typedef {Total & Tree} Seal */

/** By the seal's version. */
const mostOrders = [0, 2 ** 25 + 65, 2 ** 25 + 65, 18 * 2 ** 25 + 2 * 4096 + 65, 18 * 2 ** 25 + 2 * 4096 + 65];

/** @param {Total} total It gives how many have had the right to vote beside the frozen electorate. */
export const addedOf = ({ roll }) => roll.newcomers + roll.moved_in;

/** The numbers that follow the counts, by the seal's version. */
const apartKeys = [0, 2, 4, 6, 6].map((count) => ["no-answer", "not-served", "paper", "uncounted", "lodged", "spoilt"].slice(0, count));

/** @param {Manifest} m */
const sealVersionOf = (m) => (m.lodging ? Math.min(m.version, 6) - 1 : runVersionOf(m));

/** @param {Total} total It gives its numbers in the order of a seal. */
const numbersOf = ({ tokens, counts, noAnswer, notServed, paper, uncounted, lodged, spoilt, dropped, voided, roll, cutShort, weighed, nonVoters }) =>
  [tokens, ...counts, noAnswer, notServed, paper, uncounted, lodged, spoilt, dropped, voided, roll.reinstated, roll.newcomers, roll.moved_in, roll.moved_out, cutShort, weighed, nonVoters];

/**
 * @param {Referendum} referendum
 * @param {string} text Numbers in the order of a seal, each after a space. Those that its version lacks are zero.
 * @param {string} cutShort
 * @param {string} weight The numbers of the line `non-voters`, likewise.
 * @param {string} dropped
 * @param {string} voided
 * @returns {Total}
 */
function totalOf({ options }, text, cutShort, weight, dropped, voided) {
  const [weighed = 0, nonVoters = 0] = weight.split(" ").slice(1).map(Number);
  const [tokens, ...rest] = text.split(" ").slice(1).map(Number);
  const [noAnswer = 0, notServed = 0, paper = 0, uncounted = 0, lodged = 0, spoilt = 0] = rest.slice(options.length);
  const [reinstated = 0, newcomers = 0, moved_in = 0, moved_out = 0] = rest.slice(options.length + 6);
  const roll = { reinstated, newcomers, moved_in, moved_out };
  return { tokens, counts: rest.slice(0, options.length), noAnswer, notServed, paper, uncounted, lodged, spoilt, dropped: Number(dropped), voided: Number(voided), roll, cutShort: Number(cutShort), weighed, nonVoters };
}

/** @param {number} count */
const numbersPattern = (count) => `((?: ${number}){${count}})`;

/** @param {Manifest} m Changes of the roll are stated only if there are any, and only from version 5 on. */
const amendedPattern = (m) => `amended(?! 0 0 0 0(?: |$))${m.lodging ? "" : "(?!)"}${numbersPattern(4)}`;

/** @param {Manifest} m The same holds for the offices whose wait was cut short. */
const cutShortPattern = (m) => `cut-short (?!0)${m.lodging ? "" : "(?!)"}(${number})`;

/** @param {Manifest} m Dropped ballots, and voided ones, are stated only if there are any, and only from version 6 on. */
const droppedPattern = (m, key = "dropped") => `${key} (?!0)${m.version >= 6 ? "" : "(?!)"}(${number})`;

const weightPattern = `non-voters(?! 0)${numbersPattern(2)}`;

/**
 * Makes the checks on one seal, which must be this office's in this referendum.
 * @param {Manifest} m
 * @param {Referendum} referendum
 * @param {Office} office
 * @param {import("./statement.js").Statement} statement
 * @returns {Seal}
 */
export function parseSeal(m, referendum, office, statement) {
  const body = signedBody(m, office, "seal", statement);
  must(!isDisowned(m, office, statement), "only replaced keys have signed it, and its office has disowned it");
  must(body.length <= 12 << 20, "it is too large");
  const lines = new Lines(body);
  const version = sealVersionOf(m);
  lines.takeHead(`seal v${version}`, m, `referendum ${referendum.id}`, `office ${office.id}`);
  const size = Number(lines.take(`size (${number})`, "a size")[1]);
  const root = lines.take(`root (${hash})`, "a root")[1];
  const electorate = (/** @type {Office} */ of) => electorateOf(referendum, of);
  lines.take(`electorate ${electorate(office)}`, "the manifest's electorate");
  const numbers = [
    lines.take(`tokens${numbersPattern(1)}`, "the tokens"),
    lines.take(`counts${numbersPattern(referendum.options.length)}`, "one count for each option"),
    ...apartKeys[version - 1].map((key) => lines.take(`${key}${numbersPattern(1)}`, key)),
  ];
  const dropped = lines.peek().startsWith("dropped ") ? lines.take(droppedPattern(m), "a number of ballots")[1] : "0";
  const voided = lines.peek().startsWith("voided ") ? lines.take(droppedPattern(m, "voided"), "a number of ballots")[1] : "0";
  if (lines.peek().startsWith("amended ")) numbers.push(lines.take(amendedPattern(m), "the changes of the roll"));
  const cutShort = lines.peek().startsWith("cut-short ") ? lines.take(cutShortPattern(m), "a number of offices")[1] : "0";
  const weight = lines.peek().startsWith("non-voters ") ? lines.take(weightPattern, "offices and their non-voters")[1] : "";
  const total = totalOf(referendum, numbers.map((match) => match[1]).join(""), cutShort, weight, dropped, voided);
  const saved = sum(total.counts) + total.noAnswer;
  const withdrawn = m.version >= 5 && lines.peek().startsWith("withdrawn ") ? Number(lines.take(`withdrawn (?!0)(${number})`, "an electorate")[1]) : 0;
  const [withdrawnAt, interruptedAt] = ["withdrawn-at", "interrupted-at"].map((key) => takeTowns(lines, m, office, key));
  const lossAt = m.version >= 7 ? takeTowns(lines, m, office, "loss-at") : [];
  must(![...withdrawnAt, ...interruptedAt].includes(office), "a town names itself as withdrawn or interrupted");
  const isTown = version >= 3 && office.children.length === 0;
  const evening = isTown ? takeEvening(lines, m) : { interruptions: [] };
  const closing = isTown ? takeClosing(lines, saved) : undefined;
  const slots = office.children.map((child) => takeSlot(lines, m, referendum, child));
  const areas = takeAreas(lines, m, referendum);
  const gaps = takeGaps(lines, m, referendum, office);
  const due = referendum.rule.areas.filter((area) => area.office.path.indexOf(office) >= 2 && !gaps.some((gap) => within(area.office, gap)));
  must(idsOf(areas.map((area) => area.child)) === idsOf(due.map((area) => area.office)), "its areas are not those beneath its children and in no gap");
  const quoted = new Map([...slots, ...areas].map((slot) => [slot.child, slot]));
  const seal = { office, electorate, hash: hex(sha256(body)), size, root, ...total, withdrawn, withdrawnAt, interruptedAt, lossAt, evening, closing, slots, quoted, gaps };
  const voters = electorate(office) - sum(gaps.map(electorate));
  must(withdrawn >= sum(withdrawnAt.map(electorate)) && withdrawnAndSealed(seal) <= voters, "it was withdrawn for more voters than it has");
  checkTotal(seal, voters + addedOf(seal));
  if (slots.length > 0) {
    checkSlots(seal);
  } else {
    must(between(size - saved - total.notServed, 0, total.tokens + mostOrders[version - 1]), "its size does not fit its ballots and tokens");
    must(addedOf(total) <= office.reserve, "it has added more residents than its reserve has letters");
    must(total.uncounted === 0 || total.weighed === 0, "it gives its non-voters twice");
    must(total.dropped + total.voided === 0 || total.tokens === 0, "it has dropped ballots although it reached the floor");
    must(total.cutShort <= 1, "it is one office, and says that several were cut short");
  }
  return seal;
}

/** @param {Seal} seal It gives the withdrawn electorate that lies in no gap. */
export const withdrawnAndSealed = ({ withdrawn, withdrawnAt, gaps, electorate }) =>
  withdrawn - sum(withdrawnAt.filter((town) => gaps.some((gap) => within(town, gap))).map(electorate));

/**
 * @param {Lines} lines
 * @param {Manifest} m
 * @param {Office} office
 * @param {string} key
 */
function takeTowns(lines, m, office, key) {
  const towns = [];
  while (lines.peek().startsWith(`${key} `)) {
    const town = m.byId.get(lines.take(`${key} (.+)`, "a town")[1]);
    must(town && town.children.length === 0 && within(town, office), "it names a town that is not beneath it");
    towns.push(town);
  }
  must(ascending(towns.map(({ index }) => index)), "the towns that it names are out of order");
  return towns;
}

/**
 * Checks what a parent's seal says of withdrawn and interrupted towns. Of a town in a gap, that is the parent's word.
 * @param {Manifest} m
 * @param {Referendum} referendum
 * @param {Seal} seal
 * @param {Seal[]} children Those that have sealed.
 */
export function checkNamedTowns(m, { opens }, seal, children) {
  /** @type {(is: (child: Seal) => boolean) => Office[]} */
  const own = (is) => children.filter((child) => m.version >= 7 && child.slots.length === 0 && is(child)).map(({ office }) => office);
  const withdrawn = [...children.flatMap(({ withdrawnAt }) => withdrawnAt), ...own((town) => town.withdrawn > 0)];
  const failed = seal.withdrawnAt.filter((town) => !withdrawn.includes(town) && seal.electorate(town) > 0 && seal.gaps.some((gap) => within(town, gap)));
  const interrupted = [...children.flatMap(({ interruptedAt }) => interruptedAt), ...own(({ evening }) => evening.interruptions.some(({ from, to }) => to - Math.max(from, opens) >= 1000))];
  const sorted = (/** @type {Office[]} */ towns) => idsOf(towns.sort((a, b) => a.index - b.index));
  must(seal.withdrawn === sum(children.map((child) => child.withdrawn)) + sum(failed.map(seal.electorate)), "its withdrawn voters are not its children's");
  must(idsOf(seal.withdrawnAt) === sorted([...withdrawn, ...failed]) && idsOf(seal.interruptedAt) === sorted(interrupted), "the towns that it names are not its children's");
  must(idsOf(seal.lossAt) === sorted(children.flatMap(({ lossAt }) => lossAt)), "the towns that have accepted a loss are not its children's");
}

/** @param {Office[]} offices */
const idsOf = (offices) => offices.map((office) => office.id).join();

/**
 * Gives the hash of a municipal office's closing, if it has one.
 * @param {Lines} lines
 * @param {number} saved
 */
function takeClosing(lines, saved) {
  if (!lines.more()) return undefined;
  must(saved > 0, "it has a closing and no ballot");
  return lines.take(`closing (${hash})`, "a closing")[1];
}

/**
 * @param {Lines} lines
 * @param {Manifest} m
 * @param {Referendum} referendum
 * @param {Office} child
 * @returns {Slot}
 */
function takeSlot(lines, m, referendum, child, prefix = "") {
  const count = 1 + referendum.options.length + apartKeys[sealVersionOf(m) - 1].length;
  const [, line, failed, sealed, numbers, dropped = "0", voided = "0", amended = "", cutShort = "0", weight = ""] = lines.take(
    `${prefix}(failed ${child.id} (${hash})|sealed ${child.id} (${hash})${numbersPattern(count)}(?: ${droppedPattern(m)})?(?: ${droppedPattern(m, "voided")})?(?: ${amendedPattern(m)})?(?: ${cutShortPattern(m)})?(?: ${weightPattern})?)`,
    `the slot of ${child.id}`,
  );
  return failed ? { child, line, hash: failed } : { child, line, hash: sealed, total: totalOf(referendum, numbers + amended, cutShort, weight, dropped, voided) };
}

/**
 * @param {Lines} lines
 * @param {Manifest} m
 * @param {Referendum} referendum
 */
function takeAreas(lines, m, referendum) {
  const areas = [];
  for (const { office } of referendum.rule.areas) {
    if (lines.peek().startsWith(`area sealed ${office.id} `)) areas.push(takeSlot(lines, m, referendum, office, "area "));
  }
  return areas;
}

/**
 * @param {Lines} lines
 * @param {Manifest} m
 * @param {Referendum} referendum
 * @param {Office} office
 */
function takeGaps(lines, m, referendum, office) {
  const gaps = [];
  while (lines.more()) {
    const [, id, electorate] = lines.take(`gap ([\\w-]+) (${number})`, "a gap");
    const gap = m.byId.get(id);
    must(gap && gap !== office && within(gap, office), `the gap ${id} is not beneath the office`);
    must(electorateOf(referendum, gap) === Number(electorate), `the gap ${id} has not the manifest's electorate`);
    gaps.push(gap);
  }
  must(ascending(gaps.map((gap) => gap.index)), "the gaps are out of order");
  const all = new Set(gaps);
  must(!gaps.some((gap) => gap.path.slice(1).some((above) => all.has(above))), "a gap lies beneath another");
  return gaps;
}

/**
 * @param {Total} total
 * @param {number} voters
 */
function checkTotal({ tokens, counts, noAnswer, notServed, dropped, voided, paper, uncounted, lodged, spoilt, cutShort, weighed, nonVoters }, voters) {
  must(dropped + voided <= notServed, "it has more dropped ballots than voters who were not served");
  must(sum(counts) + noAnswer <= tokens, "it counts more ballots than tokens");
  must(lodged <= sum(counts) + noAnswer && sum(counts) + noAnswer + spoilt <= tokens, "it counts more lodged or spoilt than its ballots and tokens allow");
  must(tokens <= voters, "it counts more tokens than voters");
  const spare = voters - tokens - notServed - paper - uncounted;
  must(spare >= 0, "it counts more voters not served, on paper or uncounted than have no token");
  must(weighed <= cutShort && between(nonVoters, weighed, weighed > 0 ? spare : 0), "its non-voters do not fit the offices that were cut short");
}

/**
 * @param {Total} a
 * @param {Total} b
 */
export const sameTotal = (a, b) => numbersOf(a).join() === numbersOf(b).join();

/** @param {Seal} seal */
function checkSlots(seal) {
  for (const { child, total } of seal.quoted.values()) {
    must(seal.gaps.includes(child) === !total, `the slot of ${child.id} disagrees with the gaps`);
    if (total) checkTotal(total, seal.electorate(child) + addedOf(total));
  }
  const sealed = seal.slots.flatMap(({ total }) => (total ? [numbersOf(total)] : []));
  must(numbersOf(seal).every((n, i) => n === sum(sealed.map((numbers) => numbers[i]))), "its total is not the sum of its slots");
  const root = rootOf(seal.slots.map((slot) => `${slot.line}\n`));
  must(seal.size === seal.slots.length && seal.root === hex(root), "its tree is not that of its slots");
}

/**
 * Checks that a parent's seal holds a child's in this slot.
 * @param {Seal} parent
 * @param {Slot} slot
 * @param {Seal} child
 */
export function checkHolds(parent, slot, child) {
  must(slot.hash === child.hash, "the slot names another seal");
  must(slot.total && sameTotal(slot.total, child), "the slot misquotes the child's seal");
  const beneath = parent.gaps.filter((gap) => within(gap, child.office));
  must(idsOf(beneath) === idsOf(child.gaps), "the gaps beneath the child are not the child's");
  for (const [area, { line }] of parent.quoted) {
    must(area.path.indexOf(child.office) < 1 || line === child.quoted.get(area)?.line, `the area ${area.id} is misquoted`);
  }
}

/**
 * Checks a declaration that this office has failed in this referendum.
 * @param {Manifest} m
 * @param {Referendum} referendum
 * @param {Office} office
 * @param {Buffer} text
 */
export function parseDeclaration(m, referendum, office, text) {
  const declaration = new Document(text, office.path[1]);
  declaration.takeHead("failure v1", m, `referendum ${referendum.id}`, `office ${office.id}`);
  const reason = declaration.takeReason();
  return { hash: hex(sha256(declaration.takeSignatures(m, "failure", office.path[1]))), reason };
}
