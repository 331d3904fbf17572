// The booth holds all that the screen knows of the voter who is at it. It is emptied
// when they finish, leave the page or stay idle, so that the next user of the device
// finds nothing of theirs, not even with Back.

import { button, element, part, shown } from "./dom.js";
import { text } from "./texts.js";

/**
 * @typedef {object} Booth
 * @property {string} code as typed
 * @property {Visit} [visit] once the code is accepted
 * @property {Map<number, number>} picks the options ticked so far, by referendum
 * @property {Record<string, () => void>} steps the screens that Back and Forward lead to
 */

const idleMs = 2 * 60_000;

/**
 * It is replaced, not cleared, so that work which ends late can tell that its voter has gone.
 * @type {Booth}
 */
export let booth = emptyBooth();

/** @type {() => void} */
let showStart;
/** @type {() => void} */
let onChange;
let lastUse = Date.now();

/** @returns {Booth} */
function emptyBooth() {
  return { code: "", picks: new Map(), steps: {} };
}

/**
 * @param {typeof showStart} start shows the first screen
 * @param {typeof onChange} changed is called when a voter comes or goes
 */
export function openBooth(start, changed) {
  [showStart, onChange] = [start, changed];
  leave();
  // The page may be kept whole in the back/forward cache.
  addEventListener("pagehide", leave);
  addEventListener("popstate", ({ state }) => (booth.steps[state ?? "code"] ?? leave)());
  for (const use of ["pointerdown", "keydown", "input", "wheel", "focusin"]) {
    addEventListener(use, () => (leaveIfIdle(), (lastUse = Date.now())), { capture: true, passive: true });
  }
  // Timers stand still while a phone is locked, and its clock does not.
  setInterval(leaveIfIdle, 1000);
  document.addEventListener("visibilitychange", leaveIfIdle);
}

function leaveIfIdle() {
  if (Date.now() - lastUse < idleMs || (shown() === "code" && !booth.code && !booth.visit)) return;
  lastUse = Date.now();
  leave();
  part("screen").querySelector("h1")?.after(element("p", { class: "card notice", role: "status" }, text("code.idle")));
}

function leave() {
  booth = emptyBooth();
  history.replaceState(null, "");
  showStart();
  onChange();
}

/** @param {Visit} visit */
export function admit(visit) {
  if (booth.visit?.wallet !== visit.wallet) booth.picks.clear();
  booth.visit = visit;
  onChange();
}

/**
 * Shows a screen to which Back and Forward can return.
 * @param {string} name
 * @param {() => void} screen
 */
export function step(name, screen) {
  booth.steps = { ...booth.steps, code: showStart, [name]: screen };
  if (history.state !== name) history.pushState(name, "");
  screen();
}

/** From here on, Back empties the booth. */
export function noWayBack() {
  booth.steps = {};
  if (history.state === null) history.pushState("end", "");
}

export function leaveButton(key = "leave") {
  return button("leave", text(key), leave);
}
