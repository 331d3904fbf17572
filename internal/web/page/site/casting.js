// A casting is a vote from the press of Cast until its answer. It goes on whatever
// the screen shows, so several voters who share a device can wait for one batch.
//
// Its choices are on the disk, encrypted under the code. To go on by itself it also
// needs the code, which the ledger keeps only until the answer.

import { client, loadedClient } from "./client.js";
import { enter, entryOf, storedCodes, strike } from "./ledger.js";
import { hold } from "./shelf.js";

/**
 * @typedef {object} Casting
 * @property {string} code is "" once the casting has ended
 * @property {Choice[]} asked what was cast in this tab, if anything
 * @property {Choice[]} choices to cast, or none if they are to be those that the client kept
 * @property {import("./ledger.js").Entry} entry
 * @property {Progress} progress
 * @property {boolean} shared the voter has asked that the code not be stored
 * @property {AbortController} turn ends this tab's present try
 * @property {unknown} [error] why it has come to a halt
 * @property {"saved" | "notSaved" | "stopped"} [outcome]
 * @property {(visit: Visit) => void} [onEnd]
 */

/** From this long before a gathering, the screen is kept on. */
const awakeBeforeMs = 10 * 60_000;
/** How long a casting is shown after its end. */
const shownAfterMs = 10 * 60_000;

/** @type {Map<string, Casting>} by wallet */
export const castings = new Map();
/** @type {Set<() => void>} */
const watchers = new Set();

/** @param {() => void} watcher is called when any casting changes */
export function watchCastings(watcher) {
  watchers.add(watcher);
}

function changed() {
  for (const watcher of watchers) watcher();
  void keepAwake();
}

/** Goes on with the castings whose codes are stored. */
export function resumeCastings() {
  for (const [wallet, code] of storedCodes()) cast(wallet, code, [], { gathering: entryOf(wallet, []).gathering, skew: 0 });
}

/**
 * Starts a casting. Without new choices, one that this code has already goes on.
 * @param {string} wallet
 * @param {string} code
 * @param {Choice[]} choices
 * @param {{ gathering: number, skew: number }} known
 */
export function cast(wallet, code, choices, { gathering, skew }) {
  const earlier = castings.get(wallet);
  if (earlier && !earlier.outcome && choices.length === 0) return earlier;
  earlier?.turn.abort();
  /** @type {Casting} */
  const casting = {
    code, asked: choices, choices, entry: { number: 0, time: 0, gathering }, shared: false, turn: new AbortController(),
    progress: { stage: "joining", count: 0, needed: 0, saved: 0, gathering, skew, binding: false },
  };
  void run(wallet, casting); // first, since it sends the join
  casting.entry = entryOf(wallet, [...castings.values()].map(({ entry }) => entry.number));
  castings.set(wallet, casting);
  store(wallet, casting);
  changed();
  return casting;
}

/**
 * @param {string} wallet
 * @param {Casting} casting
 */
function store(wallet, casting) {
  casting.entry.gathering = casting.progress.gathering;
  // If the storage is full, the voter is told to enter the code again.
  if (!enter(wallet, casting.entry, casting.shared ? "" : casting.code)) casting.shared = true;
}

/**
 * Stops storing a casting's code. It goes on while the page is open, and later when the code is entered.
 * @param {string} wallet
 * @param {Casting} casting
 */
export function forgetCode(wallet, casting) {
  casting.shared = true;
  store(wallet, casting);
}

/**
 * Ends a casting in this tab, and takes it off the screen and the ledger.
 * @param {string} wallet
 */
export function dismiss(wallet) {
  castings.get(wallet)?.turn.abort();
  castings.delete(wallet);
  strike(wallet);
  changed();
}

/**
 * Ends a casting at its voter's wish, in every tab.
 * @param {string} wallet
 * @param {string} code
 */
export async function withdraw(wallet, code) {
  dismiss(wallet);
  await navigator.locks.request(wallet, { steal: true }, async () => {
    await hold(wallet); // so that no earlier try can write any more
    await (await client()).forget(code);
  });
}

/**
 * Starts a try in this tab. The tab that the voter opened last takes the wallet, since
 * the browser may have frozen the others. They wait until it is free again.
 * @param {string} wallet
 * @param {Casting} casting
 * @param {boolean} steal
 */
export async function run(wallet, casting, steal = true) {
  casting.turn.abort();
  const turn = (casting.turn = new AbortController());
  casting.error = undefined;
  try {
    const start = () => vote(wallet, casting, turn.signal);
    const started = steal && start(); // a theft cannot fail, so there is no need to wait for it
    queueMicrotask(changed);
    const visit = await navigator.locks.request(wallet, steal ? { steal } : { signal: turn.signal }, () => started || start());
    if (turn.signal.aborted) return;
    casting.outcome = outcomeOf(visit);
    [casting.code, casting.choices] = ["", []];
    casting.onEnd?.(visit);
    casting.asked = [];
    strike(wallet);
    setTimeout(() => castings.get(wallet) === casting && dismiss(wallet), shownAfterMs);
  } catch (error) {
    if (turn.signal.aborted) return;
    if (error instanceof DOMException && error.name === "AbortError") { // the lock was stolen
      casting.progress = { ...casting.progress, stage: "otherTab" };
      casting.choices = []; // the voter may change or withdraw them there
      return void run(wallet, casting, false);
    }
    casting.error = error;
  }
  changed();
}

/** @param {Visit} visit */
function outcomeOf({ questions, receipts }) {
  if (questions.every(({ result }) => !result)) return "stopped";
  return receipts && questions.every(({ result }) => !result || result.state === "saved") ? "saved" : "notSaved";
}

/**
 * @param {string} wallet
 * @param {Casting} casting
 * @param {AbortSignal} signal
 */
async function vote(wallet, casting, signal) {
  let drawing = 0;
  return await (loadedClient() ?? await client()).vote(casting.code, casting.choices, (progress) => {
    if (signal.aborted) return;
    // Only the queue says when the gathering is, and it stands while the connection is made again.
    const gathering = ["joined", "retrying", "blocked"].includes(progress.stage) ? casting.progress.gathering : progress.gathering;
    casting.progress = { ...progress, gathering };
    // The client reports before it sends, and its whole batch would wait for the drawing.
    clearTimeout(drawing);
    drawing = setTimeout(() => {
      if (signal.aborted || casting.outcome) return;
      if (casting.entry.gathering !== casting.progress.gathering) store(wallet, casting);
      changed();
    });
  }, signal, () => hold(wallet));
}

/** @type {Promise<WakeLockSentinel | undefined> | undefined} */
let wakeLock;

/** Keeps the screen on while a batch may start, because a locked phone misses it. */
async function keepAwake() {
  const soon = !document.hidden && [...castings.values()].some(({ outcome, error, progress }) =>
    !outcome && !error && progress.gathering - progress.skew - Date.now() < awakeBeforeMs);
  if (soon) {
    wakeLock ??= navigator.wakeLock?.request("screen").catch(() => undefined); // refused on a low battery
  } else {
    const held = wakeLock;
    wakeLock = undefined;
    await (await held)?.release();
  }
}

setInterval(keepAwake, 10_000);
addEventListener("storage", changed); // another tab has changed the ledger

// What was halted, or left to another tab, goes on in the tab that the voter looks at.
document.addEventListener("visibilitychange", () => {
  void keepAwake();
  for (const [wallet, casting] of castings) {
    if (!document.hidden && !casting.outcome && (casting.error || casting.progress.stage === "otherTab")) void run(wallet, casting);
  }
});
