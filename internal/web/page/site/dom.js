// The only place where nodes are made. Strings always become text nodes, so
// nothing from a manifest or a translation can be taken for markup.

import { explain } from "./language.js";

/** @typedef {Node | string | false | undefined} Child */
/** @typedef {[title: string, ...children: Child[]]} Drawing */

/** Longer than the gap in a slow double tap, and shorter than it takes to read a screen. */
const doubleTapMs = 800;
/** A tick can be changed, and one that is ignored may go unnoticed. So it is held off only for less than it takes to aim. */
const quickTapMs = 400;

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Record<string, string>} attributes
 * @param {Child[]} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function element(tag, attributes = {}, ...children) {
  const node = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...present(children));
  return node;
}

/** @param {Child[]} children */
function present(children) {
  return children.filter((child) => child !== false && child !== undefined);
}

/**
 * Finds an element of index.html.
 * @param {"name" | "languages" | "pending" | "castings" | "idle" | "screen" | "loading" | "problem" | "about"} id
 */
export function part(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** Until the next screen a room never shrinks, or what is below it would move under a finger. A shorter page would scroll. */
const rooms = new ResizeObserver((changes) => {
  for (const { target, contentRect } of changes) /** @type {HTMLElement} */ (target).style.minHeight = `${contentRect.height}px`;
});

/** @param {HTMLElement} node has no padding above or below */
export function room(node) {
  node.classList.add("room");
  rooms.observe(node);
  return node;
}

for (const node of [document.body, part("pending"), part("screen"), part("loading")]) room(node);

/** Draws the present screen again, as in another language. */
export let redraw = () => {};

/**
 * Replaces the screen, and moves the focus to its heading, as a new page would.
 * @param {string} name
 * @param {() => Drawing} draw
 */
export function show(name, draw) {
  redraw = () => show(name, draw);
  const [title, ...children] = draw();
  const heading = element("h1", { tabindex: "-1" }, title);
  part("problem").replaceChildren();
  if (part("screen").contains(part("problem"))) part("loading").after(part("problem"));
  const earlier = /** @type {NodeListOf<HTMLElement>} */ (document.querySelectorAll(".room"));
  part("screen").replaceChildren(heading, ...present(children));
  for (const node of earlier) {
    node.style.minHeight = "";
    rooms.unobserve(node);
    if (node.isConnected) rooms.observe(node);
  }
  if (shown() !== "" && shown() !== name) settle();
  part("screen").dataset.name = name;
  scrollTo(0, 0);
  heading.focus({ preventScroll: true });
}

/** The name of the present screen. */
export function shown() {
  return part("screen").dataset.name ?? "";
}

let settling = 0;
let changedAt = 0;

/** Keeps a tap that was meant for the screen before, such as the second half of a double tap, off a new one. */
function settle() {
  document.body.dataset.settling = "";
  changedAt = performance.now();
  clearTimeout(settling);
  settling = setTimeout(() => delete document.body.dataset.settling, doubleTapMs);
}

addEventListener("click", (event) => {
  const byPointer = event.detail > 0;
  if (!byPointer || !("settling" in document.body.dataset)) return;
  if (event.target instanceof Element && event.target.closest(".option") && event.timeStamp - changedAt > quickTapMs) return;
  event.preventDefault();
  event.stopPropagation();
}, { capture: true });

/**
 * Runs an action, and announces its problem if it has one.
 * @param {() => unknown} action
 */
export async function attempt(action) {
  part("problem").replaceChildren();
  try {
    await action();
  } catch (error) {
    part("problem").textContent = explain(error);
    // If the display is too short for both a code and its problem, the problem goes right below that code.
    const field = document.getElementById(/** @type {Problem | undefined} */ (error)?.key === "checkCode" ? "check-code" : "code");
    if (field && part("problem").getBoundingClientRect().bottom - field.getBoundingClientRect().top > innerHeight) field.after(part("problem"));
    part("problem").scrollIntoView({ block: "nearest" });
  }
}

/**
 * Runs the action of a control, unless that is still running from an earlier press.
 * @param {HTMLElement} control
 * @param {() => unknown} action
 */
async function press(control, action) {
  if (control.ariaBusy) return;
  control.ariaBusy = "true";
  await attempt(action);
  control.ariaBusy = null;
}

/**
 * @param {string} id
 * @param {string} label
 * @param {() => unknown} action
 */
export function button(id, label, action) {
  const node = element("button", { id, type: "button" }, label);
  node.addEventListener("click", () => void press(node, action));
  return node;
}

/**
 * The first of the actions is shown as the main one.
 * @param {Child[]} children
 */
export function actions(...children) {
  return element("div", { class: "actions" }, ...children);
}

/**
 * @param {() => unknown} action
 * @param {Child[]} children
 */
export function form(action, ...children) {
  const node = element("form", { autocomplete: "off" }, ...children);
  node.addEventListener("submit", (event) => {
    event.preventDefault();
    void press(node, action);
  });
  return node;
}

/**
 * @param {string} words
 * @param {string} style a class of style.css
 */
export function paragraph(words, style = "") {
  return element("p", { class: style }, words);
}

/**
 * Saves a text as a file, and leaves no link to it behind.
 * @param {string} name
 * @param {string} type
 * @param {string} content
 */
export function saveFile(name, type, content) {
  const url = URL.createObjectURL(new Blob([content], { type }));
  element("a", { href: url, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(url), 60_000); // Safari reads it only once the user has agreed
}
