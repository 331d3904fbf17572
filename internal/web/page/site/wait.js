// What a voter is shown between Cast and the answer. None of it names a choice.

import { booth, leaveButton, visitInBooth } from "./booth.js";
import { castings, run } from "./casting.js";
import { button, element, paragraph, redraw, room, shown } from "./dom.js";
import { stop } from "./flow.js";
import { text } from "./language.js";
import { receiptButtons } from "./receipts.js";
import { progressOf, spaceFor } from "./texts.js";

/** The stages in which a voter may be waiting for a batch. One who was cut off from a run is told no more than "joined". */
const inLine = ["joined", "queued", "again"];

let update = () => {};

/** Brings the waiting screen up to date, if that is the one shown. */
export function updateWait() {
  if (shown() === "wait" && castings.has(visitInBooth().wallet)) update();
}

/**
 * The screen is drawn again only when its buttons change, so that it keeps the focus.
 * @returns {import("./dom.js").Drawing}
 */
export function drawWait() {
  const { wallet } = visitInBooth();
  const casting = /** @type {import("./casting.js").Casting} */ (booth.casting);
  const { error, number } = casting;
  const layout = () => String([Boolean(casting.error), casting.number]);
  const [drawn, status] = [layout(), element("p", { id: "status", role: "status" })];
  const bar = element("progress", { "aria-label": text("wait.title") });
  const [stopButton, tooLate] = [button("stop", text("wait.stop"), stop), paragraph(text("wait.binding"), "quiet")];
  const hurry = element("div", { class: "card" },
    element("div", { class: "actions minor" }, button("hurry", text("wait.hurry"), () => (casting.hurry.abort(), update()))),
    paragraph(text("wait.hurryHelp"), "quiet"));
  update = () => {
    if (layout() !== drawn) return redraw();
    const { stage, count, needed, binding } = casting.progress;
    const words = progressOf(casting);
    if (status.textContent !== words) status.textContent = words; // a screen reader would repeat it
    status.dataset.stage = stage;
    [stopButton.hidden, tooLate.hidden] = [binding, !binding];
    hurry.hidden = !inLine.includes(stage) || casting.hurry.signal.aborted;
    if (stage === "queued" && count < needed) bar.value = count / needed;
    else bar.removeAttribute("value");
  };
  update();
  return [text("wait.title"),
    element("div", { class: "card" }, !error && bar, spaceFor(status)),
    paragraph(text("wait.kept")),
    paragraph(`${text("wait.ifLeft")} ${text("keeps")}`),
    paragraph(text("wait.number", { number }), "quiet"),
    element("div", { class: error ? "actions" : "actions minor" },
      Boolean(error) && button("again", text("again"), () => void run(wallet)),
      leaveButton("leave.waiting"),
      ...receiptButtons(visitInBooth())),
    room(element("div", {}, element("div", { class: "actions minor stop" }, stopButton), tooLate)),
    hurry]; // last, so that it moves no other button as it comes and goes
}
