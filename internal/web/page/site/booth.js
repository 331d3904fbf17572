// The booth holds all that the screen knows of the voter who is at it. It is emptied
// when they finish, leave the page or stay idle, so that the next user of the device
// sees nothing of theirs, not even with Back.
//
// A browser has one booth: whatever is entered in one tab empties it in all the others. Nobody
// can cast or stop a vote without entering its code. So no tab is left showing a choice to the
// next user, or saying something of a vote that another tab has since changed.

import { eraseCheckCodes, keepCheckCodes } from "./check-codes.js";
import { loadedClient } from "./client.js";
import { button, element, part, show, shown } from "./dom.js";
import { text } from "./language.js";
import { waiting } from "./ledger.js";
import { recall, remember } from "./storage.js";

/** @typedef {"code" | "choose" | "review" | "wait" | "done" | "file" | "second" | "found" | "checked"} State */
/** @typedef {Record<State, Screen>} Screens */

/**
 * @typedef {object} Screen
 * @property {() => import("./dom.js").Drawing} draw
 * @property {boolean} final
 * @property {() => [State, notice: string] | undefined} [detour] says where to go instead, while the screen may not be shown
 */

/**
 * @typedef {object} Booth
 * @property {string} code as typed
 * @property {Visit} [visit] once the code is accepted
 * @property {Map<number, number>} picks the options ticked so far, by referendum
 * @property {"storing" | "failed"} [cast] how the last press of Cast stands, until it has led to a casting
 * @property {import("./casting.js").Casting} [casting] once they are cast
 * @property {number} [askAt] when the office may next be asked whether the screen is still true
 * @property {Visit} [forgotten] the last whose answers the wallet has forgotten, or is about to
 * @property {string} [checkCode] as typed on a second device
 * @property {Second} [found] what that has shown
 * @property {"alarm" | "notChecked"} [unmatched] what its voter has said of the ballots that the check code does not give
 * @property {{ receipts: string, checks: Check[] }} [checked]
 * @property {Set<string>} steps the states that Back and Forward lead to
 */

const idleMs = 2 * 60_000;
const idleWarningMs = 30_000;

/**
 * It is replaced, not cleared, so that work which ends late can tell that its voter has gone.
 * @type {Booth}
 */
export let booth = emptyBooth();

/** @type {Screens} */
let screens;
/** @type {() => void} */
let onChange;
let lastUse = Date.now();

/** @returns {Booth} */
function emptyBooth() {
  return { code: "", picks: new Map(), steps: new Set() };
}

/**
 * @param {Screens} table
 * @param {typeof onChange} changed is called when a voter comes or goes
 */
export function openBooth(table, changed) {
  [screens, onChange] = [table, changed];
  arrive();
  addEventListener("pageshow", ({ persisted }) => persisted && arrive());
  addEventListener("beforeunload", (event) => uncast() && event.preventDefault());
  addEventListener("pagehide", () => { // the page may be kept whole in the back/forward cache
    remember("session", "uncast", uncast() ? "yes" : undefined); // not every browser asks first
    leave();
  });
  addEventListener("popstate", ({ state }) => {
    if (codeInAddress()) arrive();
    else if (booth.steps.has(state)) go(state);
    else leave();
  });
  // A message needs no storage, which may be full, and a frozen tab gets it as it wakes.
  const otherTabs = new BroadcastChannel("booth");
  addEventListener("input", () => otherTabs.postMessage("taken"), { capture: true });
  otherTabs.onmessage = () => vacant() || leave(uncast() ? "code.otherTabUncast" : "code.otherTab");
  // Not the focus, which the page moves by itself. A screen reader may send only a click.
  for (const use of ["pointerdown", "click", "keydown", "input", "wheel"]) {
    addEventListener(use, () => (watchIdling(), (lastUse = Date.now())), { capture: true, passive: true });
  }
  // Timers stand still while a phone is locked, and its clock does not.
  setInterval(watchIdling, 1000);
  document.addEventListener("visibilitychange", watchIdling);
}

/** A letter of release 0.7.0 has its code in the address. That is never used, since the history gives it to anyone. */
function codeInAddress() {
  return new URLSearchParams(location.hash.slice(1)).has("code");
}

function arrive() {
  const exposed = codeInAddress();
  if (exposed) history.replaceState(null, "", location.pathname + location.search);
  leave(exposed ? "code.inAddress" : recall("session", "uncast") ? "code.reloaded" : "");
  remember("session", "uncast", undefined);
}

/** Reports whether emptying the booth would lose a voter's work. */
function uncast() {
  const listed = booth.cast === "storing" && waiting(booth.visit?.wallet ?? ""); // its card says what became of it
  return !listed && ["choose", "review"].includes(shown());
}

function vacant() {
  return shown() === "code" && !booth.code && !booth.visit;
}

function watchIdling() {
  const left = vacant() ? Infinity : lastUse + idleMs - Date.now();
  const warning = left > 0 && left <= idleWarningMs ? text(uncast() ? "idle.soonUncast" : "idle.soon") : "";
  if (part("idle").textContent !== warning) part("idle").textContent = warning;
  if (left > 0) return;
  lastUse = Date.now();
  leave(uncast() ? "code.idleUncast" : "code.idle");
}

function leave(notice = "") {
  booth = emptyBooth();
  loadedClient()?.leave();
  history.replaceState(null, "");
  draw("code", notice);
  onChange();
}

/** @param {Visit} visit */
export function admit(visit) {
  const earlier = booth.visit;
  visit.checkCodes = keepCheckCodes(visit);
  if (earlier?.wallet !== visit.wallet) {
    booth.picks.clear();
  } else { // the wallet forgets an answer as soon as it is shown, and the screen only when its voter leaves
    visit.checkCodes = [...new Set([...earlier.checkCodes, ...visit.checkCodes])];
    for (const [i, { result }] of visit.questions.entries()) {
      const seen = earlier.questions[i].result;
      if (result && ["saved", "held"].includes(seen?.state ?? "")) result.choice ??= seen?.choice;
    }
  }
  booth.visit = visit;
  onChange();
}

/** The visit of a screen that comes after the code. */
export function visitInBooth() {
  return /** @type {Visit} */ (booth.visit);
}

/**
 * @param {State} state
 * @param {string} notice the key of a text to show above the screen
 */
export function go(state, notice = "") {
  const detour = screens[state].detour?.();
  if (detour) {
    history.replaceState(detour[0], "");
    return draw(...detour);
  }
  if (screens[state].final) {
    booth.steps.clear();
    if (history.state === null) history.pushState("end", "");
  } else {
    booth.steps.add(state);
    if (history.state !== state) history.pushState(state, "");
  }
  draw(state, notice);
}

/** @param {State} state */
function draw(state, notice = "") {
  show(state, () => {
    const [title, ...children] = screens[state].draw();
    const option = booth.visit?.testAnswer ?? "";
    const ofTest = option !== "" && element("p", { class: "card notice bad" }, text("test.notice", { option }));
    return [title, ofTest, notice !== "" && element("p", { class: "card notice", role: "status" }, text(notice)), ...children];
  });
}

/** A voter who presses it with her check code on the screen has finished with that. */
export function leaveButton(key = "leave") {
  return button("leave", text(key), () => {
    if (document.querySelector(".check-code")) eraseCheckCodes(visitInBooth().wallet);
    leave();
  });
}
