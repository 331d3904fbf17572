// The ledger lists this browser's votes that have no answer yet, so that none is
// overlooked once its tab is closed. It holds no choice. An entry holds its vote's
// code only while that is to go on by itself.

import settings from "./settings.js";
import { recall, remember, remembered } from "./shelf.js";

/**
 * @typedef {object} Entry
 * @property {number} number tells the votes of one household apart
 * @property {number} time when it was cast
 * @property {number} gathering
 */

// Another vote may later be served from the same address.
const entryPrefix = `cast ${settings.vote} `;
const codePrefix = `code ${settings.vote} `;

/** @returns {Map<string, Entry>} by wallet */
export function entries() {
  return new Map(remembered("local", entryPrefix).map(([wallet, entry]) => [wallet, JSON.parse(entry)]));
}

/** @returns {[wallet: string, code: string][]} */
export function storedCodes() {
  return [...remembered("local", codePrefix), ...remembered("session", codePrefix)];
}

/**
 * Returns a wallet's entry, or a new one that is not stored yet.
 * @param {string} wallet
 * @param {number[]} taken the numbers of votes that have left the ledger, and are still shown
 * @returns {Entry}
 */
export function entryOf(wallet, taken) {
  const all = entries();
  return all.get(wallet) ?? { number: Math.max(0, ...taken, ...[...all.values()].map(({ number }) => number)) + 1, time: Date.now(), gathering: 0 };
}

/**
 * Stores an entry. The code is kept for this tab, so that a reload changes nothing, and for
 * the whole browser once there is a gathering to come back for. It reports false if that fails.
 * @param {string} wallet
 * @param {Entry} entry
 * @param {string} code or "" to forget it
 */
export function enter(wallet, entry, code) {
  const forAll = code && (entry.gathering || recall("local", codePrefix + wallet)) ? code : undefined;
  return [remember("local", entryPrefix + wallet, JSON.stringify(entry)),
    remember("session", codePrefix + wallet, code || undefined), remember("local", codePrefix + wallet, forAll)].every(Boolean);
}

/** @param {string} wallet */
export function strike(wallet) {
  remember("session", codePrefix + wallet, undefined);
  for (const prefix of [codePrefix, entryPrefix]) remember("local", prefix + wallet, undefined);
}
