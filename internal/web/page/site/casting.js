// A casting is a vote from the press of Cast until its answer. It goes on whatever
// the screen shows, so several voters who share a device can wait for one batch.
//
// Its choices are on the disk, encrypted under the code. To go on by itself it also
// needs the code, which is kept only until the answer: for this tab, so that a
// reload changes nothing, and for the whole browser once there is a gathering to
// come back for.

import { client } from "./client.js";
import settings from "./settings.js";
import { hold } from "./shelf.js";

/**
 * @typedef {object} Casting
 * @property {string} code is "" once the casting has ended
 * @property {Choice[]} choices as just cast, or none if they are to be those that the client kept
 * @property {Progress} progress
 * @property {boolean} shared the voter has asked that the code not be stored
 * @property {AbortController} turn ends this tab's present try
 * @property {unknown} [error] why it has come to a halt
 * @property {"saved" | "notSaved"} [outcome]
 * @property {(visit: Visit) => void} [onEnd]
 */

/** From this long before a gathering, the screen is kept on. */
const awakeBeforeMs = 10 * 60_000;
/** Names a stored code. Another vote may later be served from the same address. */
const codePrefix = `code ${settings.vote} `;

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
  for (const [name, code] of [...Object.entries(localStorage), ...Object.entries(sessionStorage)]) {
    if (name.startsWith(codePrefix)) cast(name.slice(codePrefix.length), code, [], 0);
  }
}

/**
 * Starts a casting, unless this code has one already.
 * @param {string} wallet
 * @param {string} code
 * @param {Choice[]} choices
 * @param {number} gathering as far as it is known
 */
export function cast(wallet, code, choices, gathering) {
  const earlier = castings.get(wallet);
  if (earlier && !earlier.outcome) return earlier;
  /** @type {Casting} */
  const casting = { code, choices, progress: { stage: "joining", count: 0, needed: 0, saved: 0, gathering }, shared: false, turn: new AbortController() };
  castings.set(wallet, casting);
  void run(wallet, casting);
  storeCode(wallet, casting);
  return casting;
}

/**
 * @param {string} wallet
 * @param {Casting} casting
 */
function storeCode(wallet, casting) {
  const name = codePrefix + wallet;
  if (!casting.code || casting.shared) return [sessionStorage, localStorage].forEach((storage) => storage.removeItem(name));
  try {
    sessionStorage.setItem(name, casting.code);
    if (casting.progress.gathering) localStorage.setItem(name, casting.code);
  } catch {
    casting.shared = true; // the storage is full, so the voter is told to enter the code again
  }
}

/**
 * Stops storing a casting's code. It goes on while the page is open, and later when the code is entered.
 * @param {string} wallet
 * @param {Casting} casting
 */
export function forgetCode(wallet, casting) {
  casting.shared = true;
  storeCode(wallet, casting);
}

/**
 * Ends a casting at its voter's wish.
 * @param {string} wallet
 * @param {Casting} casting
 */
export async function withdraw(wallet, casting) {
  casting.turn.abort();
  forgetCode(wallet, casting);
  castings.delete(wallet);
  changed();
  await navigator.locks.request(wallet, { steal: true }, async () => (await client()).forget(casting.code));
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
  changed();
  try {
    const start = () => vote(wallet, casting, turn.signal);
    const started = steal && start(); // a theft cannot fail, so there is no need to wait for it
    const visit = await navigator.locks.request(wallet, steal ? { steal } : { signal: turn.signal }, () => started || start());
    if (turn.signal.aborted) return;
    casting.outcome = visit.receipts && visit.questions.every(({ result }) => !result || result.state === "saved") ? "saved" : "notSaved";
    [casting.code, casting.choices] = ["", []];
    storeCode(wallet, casting);
    casting.onEnd?.(visit);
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

/**
 * @param {string} wallet
 * @param {Casting} casting
 * @param {AbortSignal} signal
 */
async function vote(wallet, casting, signal) {
  const [ready, shelf] = await Promise.all([client(), hold(wallet)]);
  const visit = casting.choices.length > 0 ? undefined : await ready.signIn(casting.code); // voting may have closed since
  if (visit && !visit.unfinished) return visit;
  let drawing = 0;
  return await ready.vote(casting.code, casting.choices, (progress) => {
    if (signal.aborted) return;
    // Only the queue says when the gathering is, and it stands while the connection is made again.
    const gathering = ["joined", "retrying"].includes(progress.stage) ? casting.progress.gathering : progress.gathering;
    casting.progress = { ...progress, gathering };
    // The client reports before it sends, and its whole batch would wait for the drawing.
    clearTimeout(drawing);
    drawing = setTimeout(() => {
      if (signal.aborted) return;
      storeCode(wallet, casting);
      changed();
    });
  }, signal, shelf);
}

/** @type {Promise<WakeLockSentinel | undefined> | undefined} */
let wakeLock;

/** Keeps the screen on while a batch may start, because a locked phone misses it. */
async function keepAwake() {
  const soon = !document.hidden && [...castings.values()].some(({ outcome, error, progress }) =>
    !outcome && !error && progress.gathering - Date.now() < awakeBeforeMs);
  if (soon) {
    wakeLock ??= navigator.wakeLock?.request("screen").catch(() => undefined); // refused on a low battery
  } else {
    const held = wakeLock;
    wakeLock = undefined;
    await (await held)?.release();
  }
}

setInterval(keepAwake, 10_000);

// What was halted, or left to another tab, goes on in the tab that the voter looks at.
document.addEventListener("visibilitychange", () => {
  void keepAwake();
  for (const [wallet, casting] of castings) {
    if (!document.hidden && !casting.outcome && (casting.error || casting.progress.stage === "otherTab")) void run(wallet, casting);
  }
});
