// The ledger lists this browser's votes for all its tabs: those that have no answer yet, so that
// none is overlooked once its tab is closed, and those that have just had one. It holds no choice.
// It holds a vote's code only while that is to go on by itself.

import settings from "./settings.js";
import { recall, remember, remembered } from "./shelf.js";

/** @typedef {"saved" | "notSaved" | "notKnown" | "stopped"} Outcome */

/**
 * @typedef {object} Entry
 * @property {number} number tells the votes of one household apart
 * @property {number} time when it was cast
 * @property {number} gathering
 * @property {Outcome} [outcome]
 * @property {number} [ended] when it got that
 */

/** How long a vote stays in the ledger after its end. */
const shownAfterMs = 10 * 60_000;

// Another vote may later be served from the same address.
const entryPrefix = `cast ${settings.vote} `;
const codePrefix = `code ${settings.vote} `;
// A note of its own, so that no tab's copy of an entry can undo it.
const forgottenPrefix = `forgotten ${settings.vote} `;

/** @type {Map<string, Entry>} what the storage would not take, by wallet */
const unstored = new Map();

/** @returns {Map<string, Entry>} by wallet */
export function entries() {
  /** @type {[string, Entry][]} */
  const stored = remembered("local", entryPrefix).map(([wallet, entry]) => [wallet, JSON.parse(entry)]);
  return new Map([...stored, ...unstored]);
}

/**
 * Returns a wallet's entry, unless its vote has ended.
 * @param {string} wallet
 */
export function waiting(wallet) {
  const entry = entries().get(wallet);
  return entry?.outcome ? undefined : entry;
}

/** @param {string} wallet */
export function forgotten(wallet) {
  return recall("local", forgottenPrefix + wallet) !== "";
}

/** @returns {[wallet: string, code: string][]} */
export function storedCodes() {
  return [...remembered("local", codePrefix), ...remembered("session", codePrefix)];
}

/**
 * Lists a vote as waiting, if it is not, and returns its number. Its code is kept for this tab, so that a
 * reload changes nothing, or for the whole browser once there is a gathering to come back for.
 * @param {string} wallet
 * @param {string} code
 * @param {number} gathering
 */
export function enter(wallet, code, gathering) {
  const all = entries();
  const number = all.get(wallet)?.number ?? Math.max(0, ...[...all.values()].map((other) => other.number)) + 1;
  write(wallet, { number, time: waiting(wallet)?.time ?? Date.now(), gathering });
  if (!forgotten(wallet)) {
    const forAll = gathering > 0 || recall("local", codePrefix + wallet) !== "";
    remember("session", codePrefix + wallet, forAll ? undefined : code);
    if (forAll) remember("local", codePrefix + wallet, code);
  }
  return number;
}

/**
 * @param {string} wallet
 * @param {Entry} entry
 */
function write(wallet, entry) {
  if (remember("local", entryPrefix + wallet, JSON.stringify(entry))) unstored.delete(wallet);
  else unstored.set(wallet, entry);
}

/**
 * Stops storing a vote's code, in every tab.
 * @param {string} wallet
 */
export function forget(wallet) {
  dropCode(wallet);
  remember("local", forgottenPrefix + wallet, "yes");
}

/** @param {string} wallet */
function dropCode(wallet) {
  remember("session", codePrefix + wallet, undefined);
  remember("local", codePrefix + wallet, undefined);
}

/**
 * @param {string} wallet
 * @param {Outcome} outcome
 */
export function end(wallet, outcome) {
  const entry = waiting(wallet);
  dropCode(wallet);
  if (entry) write(wallet, { ...entry, outcome, ended: Date.now() });
}

/** @param {string} wallet */
export function strike(wallet) {
  dropCode(wallet);
  unstored.delete(wallet);
  for (const prefix of [entryPrefix, forgottenPrefix]) remember("local", prefix + wallet, undefined);
}

/** Deletes the codes that are no longer to be kept, and the entries that have been shown long enough. */
export function tidy() {
  for (const [wallet] of storedCodes()) {
    if (!waiting(wallet) || forgotten(wallet)) dropCode(wallet);
  }
  for (const [wallet, { ended }] of entries()) {
    if (ended && Math.abs(Date.now() - ended) > shownAfterMs) strike(wallet);
  }
}
