// What a voter is shown between Cast and the answer. None of it names a choice.

import { booth, leaveButton, visitInBooth } from "./booth.js";
import { castings, forgetCode, run } from "./casting.js";
import { button, element, paragraph, redraw, saveFile, shown } from "./dom.js";
import { stop } from "./flow.js";
import { coded, codedForAll } from "./ledger.js";
import settings from "./settings.js";
import { clockWarning, gatheringTime, progressOf, text } from "./texts.js";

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
  const { wallet, skew } = visitInBooth();
  const casting = /** @type {import("./casting.js").Casting} */ (booth.casting);
  const { error, number, progress: { gathering } } = casting;
  const keepsCode = () => coded().includes(wallet);
  const shared = !keepsCode();
  const layout = () => String([Boolean(casting.error), casting.number, keepsCode(), codedForAll(wallet), casting.progress.gathering]);
  const [drawn, status] = [layout(), element("p", { id: "status", role: "status" })];
  const bar = element("progress", { "aria-label": text("wait.title") });
  const [stopButton, tooLate] = [button("stop", text("wait.stop"), stop), paragraph(text("wait.binding"), "quiet")];
  update = () => {
    if (layout() !== drawn) return redraw();
    const { stage, count, needed, binding } = casting.progress;
    const words = progressOf(casting);
    if (status.textContent !== words) status.textContent = words; // a screen reader would repeat it
    status.dataset.stage = stage;
    [stopButton.hidden, tooLate.hidden] = [binding, !binding];
    if (stage === "queued" && count < needed) bar.value = count / needed;
    else bar.removeAttribute("value");
  };
  update();
  return [text("wait.title"),
    element("div", { class: "card" }, ...gatheringTime(gathering), !gathering && !error && bar, status),
    gathering > 0 && clockWarning(skew),
    paragraph(text(shared ? "wait.keptShared" : gathering && codedForAll(wallet) ? "wait.keptGathering" : "wait.kept")),
    paragraph(text("wait.number", { number }), "quiet"),
    element("div", { class: error || gathering ? "actions" : "actions minor" },
      Boolean(error) && button("again", text("again"), () => void run(wallet)),
      gathering > 0 && reminderButton(gathering),
      leaveButton("leave.waiting"),
      gathering > 0 && !shared && button("forget", text("wait.forget"), () => forgetCode(wallet)),
      stopButton),
    tooLate];
}

/** @param {number} time */
function reminderButton(time) {
  const address = location.origin + location.pathname;
  return button("remind", text("gathering.remind"), () => saveFile("vote.ics", "text/calendar",
    referendumClient.reminder(time, text("reminder.title", { vote: settings.name }), text("reminder.note", { address }))));
}
