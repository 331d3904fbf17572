// The ledger lists this browser's votes for all its tabs: those that have no answer yet, so that
// none is overlooked once its tab is closed, and those that have just had one. It holds no choice.
// A tab keeps the codes of its own votes until their end, so that a reload changes nothing.

import { copies, cover, erase, keepCopy, sweep, uncover } from "./pads.js";
import settings from "./settings.js";
import { recall, remember, remembered } from "./storage.js";
import { busy } from "./tab-lock.js";

/** @typedef {"saved" | "held" | "notSaved" | "notKnown" | "stopped"} Outcome */

/**
 * @typedef {object} Entry
 * @property {number} number tells the votes of one household apart
 * @property {number} time when it was cast
 * @property {Outcome} [outcome]
 * @property {number} [ended] when it got that
 * @property {number} [until] when "held" may cease to be true
 */

/** How long a vote stays in the ledger after its end. */
const shownAfterMs = 10 * 60_000;
/** For this long after Cast a tab that has vanished may be back. The browser may only have discarded it. */
const expectedBackMs = 60 * 60_000;
/** A page that its user has closed or left keeps its codes only for this long, which allows for a reload. */
export const reloadMs = 45_000;
/** A page is hidden as it is left, a moment before it ends. */
const leavingMs = 1000;

// Another vote may later be served from the same address.
const entryPrefix = `cast ${settings.vote} `;
const codePrefix = `code ${settings.vote} `;
const leftPrefix = `left ${settings.vote} `;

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

/** Returns the wallets whose codes this tab has stored. */
export function coded() {
  return remembered("session", codePrefix).map(([wallet]) => wallet);
}

/** @param {string} wallet */
function noteOf(wallet) {
  return recall("session", codePrefix + wallet);
}

/**
 * Returns a wallet's stored code, or "".
 * @param {string} wallet
 */
export async function codeOf(wallet) {
  const note = noteOf(wallet);
  const code = await uncover(wallet, note).catch(() => undefined);
  if (code === "" && noteOf(wallet) === note) dropNote(wallet);
  return code ?? "";
}

/**
 * Lists a vote as waiting, if it is not, and keeps its code for this tab.
 * @param {string} wallet
 * @param {string} code
 */
export async function enter(wallet, code) {
  const note = waiting(wallet) && await codeOf(wallet) ? noteOf(wallet) : await cover(wallet, code);
  const [all, listed] = [entries(), waiting(wallet)];
  const number = all.get(wallet)?.number ?? Math.max(0, ...[...all.values()].map((other) => other.number)) + 1;
  const entry = { number, time: listed?.time ?? Date.now() };
  write(wallet, entry);
  if (note) remember("session", codePrefix + wallet, note);
  if (!listed) void keepCopy(wallet, entry); // to wait would let a tab take up a vote that has no choices yet
}

/**
 * @param {string} wallet
 * @param {Entry} entry
 */
function write(wallet, entry) {
  if (remember("local", entryPrefix + wallet, JSON.stringify(entry))) unstored.delete(wallet);
  else unstored.set(wallet, entry);
}

/** @param {string} wallet */
function dropNote(wallet) {
  remember("session", codePrefix + wallet, undefined);
}

/**
 * @param {string} wallet
 * @param {Outcome} outcome
 * @param {number} [until]
 */
export function end(wallet, outcome, until) {
  const entry = waiting(wallet);
  dropNote(wallet);
  void erase(wallet);
  if (entry) write(wallet, { ...entry, outcome, ended: Date.now(), until });
}

/** @param {string} wallet */
export async function strike(wallet) {
  dropNote(wallet);
  unstored.delete(wallet);
  remember("local", entryPrefix + wallet, undefined);
  await erase(wallet);
}

/**
 * Is called when the page loads. It lists again what a browser that was ended had not yet written.
 * A code that was kept for one tab is of no more use once that is gone for good.
 */
export async function openLedger() {
  // Back, or reopening a closed tab, brings its notes back. A slow line must not count, so this goes by when the load began.
  for (const wallet of coded()) if (wasLeft(wallet, performance.timeOrigin)) dropNote(wallet);
  tidy();
  // Releases up to 0.8.0 kept some codes for the whole browser.
  for (const [name] of remembered("local", "code ")) remember("local", `code ${name}`, undefined);
  for (const [wallet, entry] of await copies()) restore(wallet, entry);
  await sweep(mayBeNeeded);
}

/**
 * Reports whether some tab has a wallet's code, or may come back with it.
 * @param {string} wallet
 */
async function mayBeNeeded(wallet) {
  if (await busy(wallet) || coded().includes(wallet)) return true;
  return !wasLeft(wallet, Date.now()) && Math.abs(Date.now() - (waiting(wallet)?.time ?? 0)) < expectedBackMs;
}

/**
 * Reports whether a page was left with a wallet's code, too long before some time for a reload.
 * @param {string} wallet
 * @param {number} time
 */
function wasLeft(wallet, time) {
  const left = recall("local", leftPrefix + wallet);
  return left !== "" && time - Number(left) > reloadMs;
}

/** When this page was last in view, by its own stopwatch. */
let lastSeen = document.hidden ? -Infinity : Infinity;
/** A page still gets an event or two after it has been left. */
let gone = false;

/**
 * Notes that this page is being left with its codes, if that is its user's doing. Firefox also ends
 * a page in this way when it discards the tab, but no browser discards one that is in view.
 */
function noteLeaving() {
  gone = true;
  if (performance.now() - lastSeen > leavingMs) return;
  for (const wallet of coded()) remember("local", leftPrefix + wallet, String(Date.now()));
}

document.addEventListener("visibilitychange", () => (lastSeen = document.hidden ? Math.min(lastSeen, performance.now()) : Infinity));
addEventListener("pagehide", noteLeaving);
addEventListener("pageshow", () => (gone = false));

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
    if (!waiting(wallet)) dropNote(wallet);
  }
  for (const [wallet] of remembered("local", leftPrefix)) {
    const forgetLeaving = () => remember("local", leftPrefix + wallet, undefined);
    if ((!gone && coded().includes(wallet)) || !waiting(wallet)) forgetLeaving();
    else if (wasLeft(wallet, Date.now())) void sweep(mayBeNeeded).then(forgetLeaving);
  }
  for (const [wallet, { ended }] of entries()) {
    if (ended && Math.abs(Date.now() - ended) > shownAfterMs) void strike(wallet);
  }
}
