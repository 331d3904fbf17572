// A wallet forgets an answer as soon as that is shown, since a tab that is closed writes nothing. The tab then keeps the
// check codes until their voter has finished, so that no reload or pause takes them from her. They are useless without her letter.

import { reloadMs } from "./ledger.js";
import settings from "./settings.js";
import { recall, remember, remembered } from "./storage.js";

const prefix = `check ${settings.vote} `;

/**
 * Keeps a wallet's check codes, and returns them with those that were kept before.
 * @param {Visit} visit
 */
export function keepCheckCodes({ wallet, checkCodes }) {
  const all = [...new Set([...recall("session", prefix + wallet).split(","), ...checkCodes])].filter(Boolean);
  if (all.length > 0) remember("session", prefix + wallet, all.join());
  return all;
}

/** @param {string} wallet */
export function eraseCheckCodes(wallet) {
  remember("session", prefix + wallet, undefined);
}

export function keepsCheckCodes() {
  return remembered("session", prefix).length > 0;
}

/**
 * A tab that was closed or left can be brought back with its notes. Only a reload is quick enough to keep them.
 * @param {number} back when the page began to come back
 */
function eraseIfLeft(back) {
  const left = Number(recall("session", "left") || back);
  if (back - left > reloadMs) for (const [wallet] of remembered("session", prefix)) eraseCheckCodes(wallet);
  remember("session", "left", undefined);
}

eraseIfLeft(performance.timeOrigin);
addEventListener("pageshow", ({ persisted }) => persisted && eraseIfLeft(Date.now()));
addEventListener("pagehide", () => keepsCheckCodes() && remember("session", "left", String(Date.now())));
