// A casting is a vote from the press of Cast until its answer. It goes on whatever
// the screen shows, so several voters who share a device can wait for one batch.
//
// The stored vote is the only truth. Cast writes its choices to the disk, Stop deletes them, and
// each try reads them from there. So any tab that has a vote's code can carry it on, and does.

import { client, loadedClient } from "./client.js";
import { coded, codeOf, end, enter, strike, tidy, waiting } from "./ledger.js";
import { erase } from "./pads.js";
import { shelfForNews } from "./storage.js";
import { busy, inTurn, neglected, overtaken, turns } from "./tab-lock.js";

/**
 * @typedef {object} Casting
 * @property {string} code
 * @property {number} number in the ledger
 * @property {Progress} progress
 * @property {number} household how many votes its present try allows for
 * @property {AbortController} attempt ends that try
 * @property {AbortController} hurry ends the wait for a batch, in this try and any later one
 * @property {unknown} [error] why it has come to a halt
 * @property {(visit: Visit, outcome: import("./ledger.js").Outcome) => void} [onEnd]
 */

/** @typedef {Pick<Progress, "skew" | "binding">} Known */

/** For this long after a press, its voter cannot have chosen anew in another tab. */
const freshMs = 2000;
/** How often a casting that has come to a halt is tried again. */
const retryMs = 10_000;
/** From this long before last call a vote in line is left alone. A new try might begin too late to be waited for. */
const settledMs = 60_000;

/** @type {Map<string, Casting>} those that have not ended, by wallet */
export const castings = new Map();
/** @type {Set<string>} the wallets whose choices this tab is changing */
const changing = new Set();
/** @type {Set<string | undefined>} the wallets at which some tab had its turn, as last seen */
export let underWay = new Set();
/** @type {Set<() => void>} */
const watchers = new Set();

/** @param {() => void} watcher is called when any casting may have changed */
export function watchCastings(watcher) {
  watchers.add(watcher);
}

function changed() {
  for (const [wallet, casting] of castings) casting.number = waiting(wallet)?.number ?? casting.number;
  for (const watcher of watchers) watcher();
  void keepAwake();
}

/**
 * Stores some choices in place of any earlier ones. If that fails, they are not cast.
 * @param {string} wallet
 * @param {string} code
 * @param {Choice[]} choices
 */
export async function cast(wallet, code, choices) {
  const listed = waiting(wallet);
  await enter(wallet, code); // first, so that no stored vote is missing from the ledger
  await change(wallet, (referendum, shelf) => referendum.keep(code, shelf, choices)).catch(async (error) => {
    if (!listed) await strike(wallet);
    throw error;
  });
}

/**
 * Deletes a vote's choices unless its ballots have left, and reports whether any were still waiting.
 * @param {string} wallet
 * @param {string} code
 */
export async function withdraw(wallet, code) {
  return await change(wallet, async (referendum, shelf) => {
    const withdrawn = await referendum.withdraw(code, shelf);
    if (!withdrawn) return false;
    await erase(wallet); // as in vote
    dismiss(wallet);
    return true;
  });
}

/**
 * Stores the receipts that a vote ended with and could not keep.
 * @param {string} code
 * @param {Visit} visit
 */
export async function restore(code, { wallet, receipts }) {
  await change(wallet, (referendum, shelf) => referendum.restore(code, shelf, receipts));
}

/**
 * Finds out what has become of a vote's held ballots, even if that cannot be stored. It reports whether the office has answered.
 * @param {string} wallet
 * @param {string} code
 */
export async function collect(wallet, code) {
  /** @param {Shelf} shelf */
  const ask = async (shelf) => (await client()).collect(code, shelf);
  // It takes the turn from nobody, since a voter's Cast or Stop matters more.
  return await inTurn(wallet, { signal: AbortSignal.timeout(freshMs) }, ask).catch(async () => ask(await shelfForNews(wallet)));
}

/**
 * Erases the choices and the check code of some answered ballots from a wallet. It takes the turn from nobody either.
 * @param {string} wallet
 * @param {string} code
 * @param {number[]} referenda
 */
export async function forget(wallet, code, referenda) {
  await inTurn(wallet, { signal: AbortSignal.timeout(freshMs) }, async (shelf) => (await client()).forget(code, shelf, referenda));
}

/**
 * Changes a stored vote, once no try in any tab can send its ballots. Each then starts anew.
 * @template T
 * @param {string} wallet
 * @param {(referendum: Client, shelf: Shelf) => Promise<T>} work
 */
async function change(wallet, work) {
  changing.add(wallet);
  castings.get(wallet)?.attempt.abort();
  try {
    for (const pressed = Date.now(); ;) {
      try {
        return await inTurn(wallet, { steal: true }, async (shelf) => work(await client(), shelf));
      } catch (error) {
        if (error !== overtaken) throw error;
        if (Date.now() - pressed > freshMs) throw { key: "storage" };
      }
    }
  } finally {
    changing.delete(wallet);
    void run(wallet);
  }
}

/**
 * Carries a stored vote on in this tab, at its voter's wish.
 * @param {string} wallet
 * @param {string} code
 * @param {Known} known
 */
export async function carryOn(wallet, code, known) {
  await enter(wallet, code);
  const earlier = castings.get(wallet);
  const casting = earlier ?? adopt(wallet, code, known);
  if (!earlier || earlier.error || ["joining", "otherTab"].includes(earlier.progress.stage)) void run(wallet);
  changed();
  return casting;
}

/**
 * @param {string} wallet
 * @param {string} code
 * @param {Known} known
 */
function adopt(wallet, code, { skew, binding }) {
  /** @type {Casting} */
  const casting = {
    code, number: 0, household: 0, attempt: new AbortController(), hurry: new AbortController(),
    progress: { stage: "joining", count: 0, needed: 0, saved: 0, skew, binding },
  };
  castings.set(wallet, casting);
  return casting;
}

/**
 * Ends a casting in this tab, and takes it off the screen and the ledger.
 * @param {string} wallet
 */
export function dismiss(wallet) {
  castings.get(wallet)?.attempt.abort();
  castings.delete(wallet);
  void strike(wallet);
  changed();
}

/**
 * Takes a card off the ledger, unless some tab is carrying its vote on.
 * @param {string} wallet
 */
export async function removeNotice(wallet) {
  if (!waiting(wallet) || !await busy(wallet)) dismiss(wallet);
}

/** A page's votes are invited together, and answer one after another. This grows in steps, since each step costs them a new join. */
function household() {
  return castings.size <= 1 ? 1 : 4 * Math.ceil(castings.size / 4);
}

/**
 * Starts a new try of a casting, if this tab has one for the wallet.
 * @param {string} wallet
 * @param {boolean} steal or else it waits for its turn
 */
export async function run(wallet, steal = true) {
  const casting = castings.get(wallet);
  if (!casting || changing.has(wallet)) return;
  casting.attempt.abort();
  const { signal } = (casting.attempt = new AbortController());
  casting.error = undefined;
  casting.progress = { ...casting.progress, stage: "joining" };
  try {
    if (!steal && await busy(wallet) && !signal.aborted) casting.progress.stage = "otherTab";
    queueMicrotask(changed);
    const visit = await inTurn(wallet, steal ? { steal } : { signal }, (shelf, taken) => {
      const ended = new AbortController();
      for (const cause of [signal, taken]) cause.addEventListener("abort", () => ended.abort());
      if (signal.aborted || taken.aborted) throw overtaken;
      return vote(wallet, casting, shelf, ended.signal);
    });
    if (signal.aborted) return;
    const outcome = outcomeOf(visit);
    casting.attempt.abort();
    castings.delete(wallet);
    end(wallet, outcome, outcome === "held" ? heldUntil(visit) : undefined);
    casting.onEnd?.(visit, outcome);
  } catch (error) {
    if (signal.aborted) return;
    if (error === overtaken) return void run(wallet, false);
    casting.error = error;
    casting.progress.binding = false; // Stop finds out from the wallet
  }
  changed();
}

/**
 * @param {Visit} visit
 * @returns {import("./ledger.js").Outcome}
 */
function outcomeOf({ questions, receipts, chosen }) {
  if (questions.every(({ result }) => !result)) return "stopped";
  if (questions.some(({ result }) => result?.state === "notKnown")) return "notKnown";
  // Without choices, the receipts may all be those of an earlier vote.
  const lacking = questions.some(({ result, hours }) => result ? result.state === "notSaved" : !chosen && hours !== "early");
  if (!receipts || lacking) return "notSaved";
  return questions.some(({ result }) => result?.state === "held") ? "held" : "saved";
}

/**
 * Returns when the first question with a held ballot closes, by this device's clock.
 * @param {Visit} visit
 */
function heldUntil({ questions, skew }) {
  return Math.min(...questions.filter(({ result }) => result?.state === "held").map(({ closes }) => closes)) - skew;
}

/**
 * @param {string} wallet
 * @param {Casting} casting
 * @param {Shelf} shelf
 * @param {AbortSignal} signal
 */
async function vote(wallet, casting, shelf, signal) {
  let drawing = 0;
  const visit = await (await client()).vote(casting.code, shelf, (progress) => {
    if (signal.aborted) return;
    casting.progress = progress;
    // The client reports before it sends, and its whole batch would wait for the drawing.
    clearTimeout(drawing);
    drawing = setTimeout(changed);
  }, signal, (casting.household = household()), casting.hurry.signal);
  // The page may be closed as soon as it shows the end. It must leave nothing then from which the next would list the vote again.
  if (!signal.aborted) await erase(wallet);
  return visit;
}

/** Carries on every vote whose code is stored, and takes over those that are left to a tab out of view. */
export async function tend() {
  tidy();
  /** @param {string} wallet */
  const unknown = (wallet) => loadedClient() && waiting(wallet) && !castings.has(wallet) && !changing.has(wallet);
  for (const [wallet, code] of await Promise.all(coded().filter(unknown).map(async (wallet) => [wallet, await codeOf(wallet)]))) {
    if (!code || !unknown(wallet)) continue;
    adopt(wallet, code, { skew: 0, binding: false });
    void run(wallet, false);
  }
  for (const [wallet, casting] of castings) {
    const { stage, lastCall = 0, skew } = casting.progress;
    if (stage === "queued" && !casting.error && casting.household < household() && lastCall - skew - Date.now() > settledMs) void run(wallet);
  }
  underWay = await turns();
  changed();
  for (const wallet of await neglected([...castings.keys(), ...changing])) void run(wallet);
}

function retry() {
  for (const [wallet, { error }] of castings) if (error) void run(wallet, false);
}

/** @type {Promise<WakeLockSentinel | undefined> | undefined} */
let wakeLock;

/** Keeps the screen on while a vote is under way, because a locked phone misses its batch. */
async function keepAwake() {
  if (!document.hidden && castings.size > 0) {
    wakeLock ??= navigator.wakeLock?.request("screen").catch(() => undefined); // refused on a low battery
  } else {
    const held = wakeLock;
    wakeLock = undefined;
    await (await held)?.release();
  }
}

// No event tells of a turn that has passed from one tab to another.
setInterval(tend, 1000);
setInterval(retry, retryMs);
addEventListener("storage", tend); // another tab has changed the ledger
document.addEventListener("visibilitychange", () => {
  if (!document.hidden) retry();
  void tend();
});
