// Seals and declarations of failure: docs/formats.md.
import { sha256 } from "./crypto.js";
import { must } from "./fault.js";
import { ascending, between, sum } from "./lists.js";
import { within } from "./manifest.js";
import { rootOf } from "./merkle.js";
import { signedBody } from "./statement.js";
import { Document, hash, Lines, number } from "./text.js";
import { hex } from "./wire.js";

/** @typedef {import("./manifest.js").Manifest} Manifest */
/** @typedef {import("./manifest.js").Office} Office */
/** @typedef {import("./manifest.js").Referendum} Referendum */
/** @typedef {{tokens: number, counts: number[], noAnswer: number, notServed: number}} Total */
/** @typedef {{child: Office, line: string, hash: string, total?: Total}} Slot A failed slot has no total. */
/** @typedef {Total & {office: Office, hash: string, size: number, root: string, slots: Slot[], gaps: Office[]}} Seal */

const mostOrders = 2 ** 25 + 64;

/** @param {string} text numbers, each after a space */
const numbers = (text) => text.split(" ").slice(1).map(Number);

/** @param {Referendum} referendum */
const countsPattern = (referendum) => `((?: ${number}){${referendum.options.length}})`;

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
  must(body.length <= 12 << 20, "it is too large");
  const lines = new Lines(body);
  const second = m.version >= 3;
  lines.takeHead(second ? "seal v2" : "seal v1", m, `referendum ${referendum.id}`, `office ${office.id}`);
  const size = Number(lines.take(`size (${number})`, "a size")[1]);
  const root = lines.take(`root (${hash})`, "a root")[1];
  lines.take(`electorate ${office.electorate}`, "the manifest's electorate");
  const tokens = Number(lines.take(`tokens (${number})`, "the tokens")[1]);
  const counts = numbers(lines.take(`counts${countsPattern(referendum)}`, "one count for each option")[1]);
  const [noAnswer, notServed] = ["no-answer", "not-served"].map((key) => (second ? Number(lines.take(`${key} (${number})`, key)[1]) : 0));
  const slots = office.children.map((child) => takeSlot(lines, referendum, child, second));
  const gaps = takeGaps(lines, m, office);
  const seal = { office, hash: hex(sha256(body)), size, root, tokens, counts, noAnswer, notServed, slots, gaps };
  checkTotal(seal, office.electorate - sum(gaps.map((gap) => gap.electorate)));
  if (slots.length > 0) checkSlots(seal);
  else must(between(size - sum(counts) - noAnswer - notServed, 0, tokens + (second ? mostOrders : 0)), "its size does not fit its ballots and tokens");
  return seal;
}

/**
 * @param {Lines} lines
 * @param {Referendum} referendum
 * @param {Office} child
 * @param {boolean} second Whether the seal is of version 2.
 * @returns {Slot}
 */
function takeSlot(lines, referendum, child, second) {
  const apart = second ? ` (${number}) (${number})` : "";
  const [line, failed, sealed, tokens, counts, noAnswer = 0, notServed = 0] = lines.take(
    `(?:failed ${child.id} (${hash})|sealed ${child.id} (${hash}) (${number})${countsPattern(referendum)}${apart})`,
    `the slot of ${child.id}`,
  );
  if (failed) return { child, line, hash: failed };
  const total = { tokens: Number(tokens), counts: numbers(counts), noAnswer: Number(noAnswer), notServed: Number(notServed) };
  return { child, line, hash: sealed, total };
}

/**
 * @param {Lines} lines
 * @param {Manifest} m
 * @param {Office} office
 */
function takeGaps(lines, m, office) {
  const gaps = [];
  while (lines.more()) {
    const [, id, electorate] = lines.take(`gap ([\\w-]+) (${number})`, "a gap");
    const gap = m.byId.get(id);
    must(gap && gap !== office && within(gap, office), `the gap ${id} is not beneath the office`);
    must(gap.electorate === Number(electorate), `the gap ${id} has not the manifest's electorate`);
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
function checkTotal({ tokens, counts, noAnswer, notServed }, voters) {
  must(sum(counts) + noAnswer <= tokens, "it counts more ballots than tokens");
  must(tokens <= voters, "it counts more tokens than voters");
  must(tokens + notServed <= voters, "it counts more voters not served than have no token");
}

/**
 * @param {Total} a
 * @param {Total} b
 */
export const sameTotal = (a, b) =>
  a.tokens === b.tokens && a.noAnswer === b.noAnswer && a.notServed === b.notServed && a.counts.join() === b.counts.join();

/** @param {Seal} seal */
function checkSlots(seal) {
  const added = { tokens: 0, counts: seal.counts.map(() => 0), noAnswer: 0, notServed: 0 };
  for (const { child, total } of seal.slots) {
    must(seal.gaps.includes(child) === !total, `the slot of ${child.id} disagrees with the gaps`);
    if (!total) continue;
    checkTotal(total, child.electorate);
    added.tokens += total.tokens;
    added.noAnswer += total.noAnswer;
    added.notServed += total.notServed;
    total.counts.forEach((count, option) => (added.counts[option] += count));
  }
  must(sameTotal(seal, added), "its total is not the sum of its slots");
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
  const ids = (/** @type {Office[]} */ gaps) => gaps.map((gap) => gap.id).join();
  const beneath = parent.gaps.filter((gap) => within(gap, child.office));
  must(ids(beneath) === ids(child.gaps), "the gaps beneath the child are not the child's");
}

/**
 * Checks a declaration that this office has failed in this referendum.
 * @param {Manifest} m
 * @param {Referendum} referendum
 * @param {Office} office
 * @param {Buffer} text
 */
export function parseDeclaration(m, referendum, office, text) {
  const declaration = new Document(text);
  declaration.takeHead("failure v1", m, `referendum ${referendum.id}`, `office ${office.id}`);
  const reason = declaration.takeReason();
  return { hash: hex(sha256(declaration.takeSignatures(m, "failure", office.path[1]))), reason };
}
