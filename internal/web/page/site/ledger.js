// The ledger lists this browser's votes for all its tabs: those that have no answer yet, so that
// none is overlooked once its tab is closed, and those that have just had one. It holds no choice.
// It holds a vote's code only while that is to go on by itself.

import { copies, cover, erase, keepCopy, sweep, uncover } from "./pads.js";
import settings from "./settings.js";
import { recall, remember, remembered } from "./shelf.js";
import { busy } from "./turns.js";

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
/** For this long after Cast a tab that has vanished may be back. No page can tell one that was discarded from one that was closed. */
const expectedBackMs = 60 * 60_000;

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
function forgotten(wallet) {
  return recall("local", forgottenPrefix + wallet) !== "";
}

/** Returns the wallets whose codes are stored, for this tab or for all. */
export function coded() {
  return [...remembered("local", codePrefix), ...remembered("session", codePrefix)].map(([wallet]) => wallet);
}

/**
 * Reports whether a wallet's code is stored for all tabs, and so outlasts the browser.
 * @param {string} wallet
 */
export function codedForAll(wallet) {
  return recall("local", codePrefix + wallet) !== "";
}

/** @param {string} wallet */
function noteOf(wallet) {
  return recall("local", codePrefix + wallet) || recall("session", codePrefix + wallet);
}

/**
 * Returns a wallet's stored code, or "".
 * @param {string} wallet
 */
export async function codeOf(wallet) {
  const note = noteOf(wallet);
  const code = await uncover(wallet, note).catch(() => undefined);
  if (code === "" && noteOf(wallet) === note) dropNotes(wallet);
  return code ?? "";
}

/**
 * Lists a vote as waiting, if it is not. Its code is kept for this tab, so that a reload
 * changes nothing, or for the whole browser once there is a gathering to come back for.
 * @param {string} wallet
 * @param {string} code
 * @param {number} gathering
 * @param {() => boolean} wanted is asked last, since the vote may end meanwhile
 */
export async function enter(wallet, code, gathering, wanted = () => true) {
  const note = forgotten(wallet) ? "" : waiting(wallet) && await codeOf(wallet) ? noteOf(wallet) : await cover(wallet, code);
  const forAll = note === recall("local", codePrefix + wallet) || (note !== "" && gathering > 0 && await keepCopy(wallet, "copy", { note, gathering }));
  if (!wanted()) return;
  const listed = waiting(wallet);
  const entry = list(wallet, gathering, note, forAll);
  if (!listed) void keepCopy(wallet, "entry", entry); // to wait would let a tab take up a vote that has no choices yet
}

/**
 * @param {string} wallet
 * @param {number} gathering
 * @param {string} note
 * @param {boolean} forAll
 */
function list(wallet, gathering, note, forAll) {
  const all = entries();
  const number = all.get(wallet)?.number ?? Math.max(0, ...[...all.values()].map((other) => other.number)) + 1;
  const entry = { number, time: waiting(wallet)?.time ?? Date.now(), gathering };
  write(wallet, entry);
  if (!note || forgotten(wallet)) return entry;
  remember("session", codePrefix + wallet, forAll ? undefined : note);
  if (forAll) remember("local", codePrefix + wallet, note);
  return entry;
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
  dropNotes(wallet);
  void erase(wallet, true);
  remember("local", forgottenPrefix + wallet, "yes");
}

/** @param {string} wallet */
function dropNotes(wallet) {
  remember("session", codePrefix + wallet, undefined);
  remember("local", codePrefix + wallet, undefined);
}

/**
 * @param {string} wallet
 * @param {Outcome} outcome
 */
export function end(wallet, outcome) {
  const entry = waiting(wallet);
  dropNotes(wallet);
  void erase(wallet);
  if (entry) write(wallet, { ...entry, outcome, ended: Date.now() });
}

/** @param {string} wallet */
export async function strike(wallet) {
  dropNotes(wallet);
  unstored.delete(wallet);
  for (const prefix of [entryPrefix, forgottenPrefix]) remember("local", prefix + wallet, undefined);
  await erase(wallet);
}

/**
 * Is called when the page loads. It lists again what a browser that was ended had not yet written.
 * A code that was kept for one tab is of no more use once that is gone for good.
 */
export async function openLedger() {
  tidy();
  for (const [wallet, entry] of await copies("entry")) restore(wallet, entry);
  for (const [wallet, { note, gathering }] of await copies("copy")) {
    const lost = () => !codedForAll(wallet) && !forgotten(wallet) && !entries().get(wallet)?.outcome;
    if (lost() && await uncover(wallet, note).catch(() => "") && lost()) list(wallet, gathering, note, true);
  }
  await sweep(async (wallet) => await busy(wallet) || coded().includes(wallet) || Math.abs(Date.now() - (waiting(wallet)?.time ?? 0)) < expectedBackMs);
}

/**
 * Lists a vote under the number that its voter was told, in place of any earlier one that had it.
 * @param {string} wallet
 * @param {Entry} entry
 */
function restore(wallet, entry) {
  if ((entries().get(wallet)?.time ?? -Infinity) >= entry.time) return;
  for (const [other, { number, time }] of entries()) {
    if (other !== wallet && number === entry.number && time < entry.time) void strike(other);
  }
  write(wallet, entry);
}

/** Deletes the codes that are no longer to be kept, and the entries that have been shown long enough. */
export function tidy() {
  for (const wallet of coded()) {
    if (!waiting(wallet) || forgotten(wallet)) dropNotes(wallet);
  }
  for (const [wallet, { ended }] of entries()) {
    if (ended && Math.abs(Date.now() - ended) > shownAfterMs) void strike(wallet);
  }
}
