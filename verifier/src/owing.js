// The paper ballots that are still to come: "Decision" in docs/formats.md.
import { sum } from "./lists.js";
import { within } from "./manifest.js";

/** @typedef {import("./book.js").Book} Book */
/** @typedef {import("./manifest.js").Office} Office */
/** @typedef {import("./seal.js").Seal} Seal */

/**
 * Each stretch at or beneath an office: its towns without a return that counts, and the most ballots that those can have.
 * @param {Seal} seal
 * @param {Office} office
 * @param {Book} book
 * @returns {{towns: import("./filing.js").Town[], awaited: number}[]}
 */
export function stretchesOf(seal, office, book) {
  const lost = (/** @type {Office} */ one) => seal.gaps.some((gap) => within(one, gap));
  const totalOf = (/** @type {Office} */ one) => (one === seal.office ? seal : seal.quoted.get(one)?.total);
  const total = totalOf(office);
  if (!total || lost(office)) return [];
  /** @type {(one: Office) => Office[]} */
  const partsOf = (one) => (one.children.length === 0 || (one !== office && totalOf(one)) ? [one] : one.children.flatMap(partsOf));
  const parts = partsOf(office).filter((part) => !lost(part));
  const inner = parts.filter((part) => part !== office && totalOf(part));
  const boxes = parts.filter((part) => !inner.includes(part)).map((box) => boxOf(box, book));
  const [roll, open, vouched] = /** @type {const} */ (["roll", "open", "vouched"]).map((key) => sum(boxes.map((box) => box[key])));
  const [paper, tokens] = /** @type {const} */ (["paper", "tokens"]).map((key) => total[key] - sum(inner.map((part) => totalOf(part)?.[key] ?? 0)));
  const due = book.rules.referendum.paperCloses ? Math.min(open, roll - tokens - vouched) : paper - vouched;
  const own = { towns: boxes.flatMap(({ unsettled }) => unsettled), awaited: open > 0 ? Math.max(due, 0) : 0 };
  return [own, ...inner.flatMap((part) => stretchesOf(seal, part, book))];
}

/**
 * @param {Office} office
 * @param {Book} book
 */
export function boxOf(office, book) {
  const towns = book.townsOf(office);
  const [settled, unsettled] = [towns.flatMap((town) => book.settled(town) ?? []), towns.filter((town) => !book.settled(town))];
  const [roll, open] = [towns, unsettled].map((some) => (some.length > 0 ? office.reserve + sum(some.map(({ electorate }) => electorate)) : 0));
  const checked = settled.map(({ town }) => book.of(town).find(({ handedTo }) => handedTo === office)?.registered ?? 0);
  const inLog = Math.max(sum(checked), ...settled.map(({ logged }) => logged));
  const vouched = open > 0 ? sum(settled.map(({ received }, i) => Math.min(received, checked[i]))) : inLog;
  return { unsettled, roll, open, vouched, shutOut: settled.some(({ withdrawn }) => withdrawn) ? inLog : 0 };
}
