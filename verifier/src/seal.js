// Seals and declarations of failure: docs/formats.md.
import { digest, sha256, signed } from "./crypto.js";
import { must } from "./fault.js";
import { ascending, between, sum } from "./lists.js";
import { within } from "./manifest.js";
import { rootOf } from "./merkle.js";
import { signedBody } from "./statement.js";
import { fromBase64, hex, linesOf, plainText } from "./wire.js";

/** @typedef {import("./manifest.js").Manifest} Manifest */
/** @typedef {import("./manifest.js").Office} Office */
/** @typedef {import("./manifest.js").Referendum} Referendum */
/** @typedef {{tokens: number, counts: number[]}} Total */
/** @typedef {{child: Office, line: string, hash: string, total?: Total}} Slot A failed slot has no total. */
/** @typedef {Total & {office: Office, hash: string, size: number, root: string, slots: Slot[], gaps: Office[]}} Seal */

// No rule lets a number reach 16 digits, so each is exact as a double.
const number = "(?:0|[1-9]\\d{0,14})";
const hash = "[0-9a-f]{64}";

/** Reads a text line by line, each against a pattern. */
class Lines {
  next = 0;

  /** @param {Buffer} text */
  constructor(text) {
    this.lines = linesOf(text);
  }

  more() {
    return this.next < this.lines.length;
  }

  /**
   * @param {string} pattern
   * @param {string} what the line should be
   */
  take(pattern, what) {
    const match = new RegExp(`^${pattern}$`, "s").exec(this.lines[this.next++] ?? "");
    must(match, `line ${this.next} is not ${what}`);
    return match;
  }

  /**
   * The four lines that seals and declarations start with. No id holds a character that is special in a pattern.
   * @param {string} kind
   * @param {Manifest} m
   * @param {Referendum} referendum
   * @param {Office} office
   */
  takeHead(kind, m, referendum, office) {
    const head = [`referendum ${kind} v1`, `manifest ${hex(m.hash)}`, `referendum ${referendum.id}`, `office ${office.id}`];
    for (const line of head) this.take(line, `"${line}"`);
  }
}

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
  lines.takeHead("seal", m, referendum, office);
  const size = Number(lines.take(`size (${number})`, "a size")[1]);
  const root = lines.take(`root (${hash})`, "a root")[1];
  lines.take(`electorate ${office.electorate}`, "the manifest's electorate");
  const tokens = Number(lines.take(`tokens (${number})`, "the tokens")[1]);
  const counts = numbers(lines.take(`counts${countsPattern(referendum)}`, "one count for each option")[1]);
  const slots = office.children.map((child) => takeSlot(lines, referendum, child));
  const gaps = takeGaps(lines, m, office);
  const seal = { office, hash: hex(sha256(body)), size, root, tokens, counts, slots, gaps };
  checkTotal(seal, office.electorate - sum(gaps.map((gap) => gap.electorate)));
  if (slots.length > 0) checkSlots(seal);
  else must(between(size - sum(counts), 0, tokens), "its size does not fit its ballots and tokens");
  return seal;
}

/**
 * @param {Lines} lines
 * @param {Referendum} referendum
 * @param {Office} child
 * @returns {Slot}
 */
function takeSlot(lines, referendum, child) {
  const [line, failed, sealed, tokens, counts] = lines.take(
    `(?:failed ${child.id} (${hash})|sealed ${child.id} (${hash}) (${number})${countsPattern(referendum)})`,
    `the slot of ${child.id}`,
  );
  if (failed) return { child, line, hash: failed };
  return { child, line, hash: sealed, total: { tokens: Number(tokens), counts: numbers(counts) } };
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
function checkTotal({ tokens, counts }, voters) {
  must(sum(counts) <= tokens, "it counts more ballots than tokens");
  must(tokens <= voters, "it counts more tokens than voters");
}

/**
 * @param {Total} a
 * @param {Total} b
 */
export const sameTotal = (a, b) => a.tokens === b.tokens && a.counts.join() === b.counts.join();

/** @param {Seal} seal */
function checkSlots(seal) {
  const added = { tokens: 0, counts: seal.counts.map(() => 0) };
  for (const { child, total } of seal.slots) {
    must(seal.gaps.includes(child) === !total, `the slot of ${child.id} disagrees with the gaps`);
    if (!total) continue;
    checkTotal(total, child.electorate);
    added.tokens += total.tokens;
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
  must(text.length <= 4096, "the declaration is too large");
  const lines = new Lines(text);
  lines.takeHead("failure", m, referendum, office);
  const reason = plainText(Buffer.from(lines.take("reason (.+)", "a reason")[1], "latin1"), 1000);
  const body = Buffer.from(`${lines.lines.slice(0, lines.next).join("\n")}\n`, "latin1");
  const message = digest(m.hash, "failure", body);
  const officials = [];
  while (lines.more()) {
    const [, official, signature] = lines.take(`signature (${number}) (.+)`, "a signature");
    const key = office.path[1].officials[Number(official)];
    must(key && signed(key, message, fromBase64(signature, 64)), `the signature of official ${official} is false`);
    officials.push(Number(official));
  }
  must(officials.length >= 2 && ascending(officials), "it lacks two officials' signatures in ascending order");
  return { hash: hex(sha256(body)), reason };
}
