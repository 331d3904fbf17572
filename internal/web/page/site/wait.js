// What is shown of a vote between Cast and its answer. None of it names a choice.

import { admit, booth, leaveButton, noWayBack } from "./booth.js";
import { cast, castings, forgetCode, run, withdraw } from "./casting.js";
import { signIn } from "./code.js";
import { actions, afterDoubleTap, button, element, paragraph, part, redraw, saveFile, show, shown } from "./dom.js";
import { showOutcome } from "./outcome.js";
import settings from "./settings.js";
import { explain, text } from "./texts.js";

/** @typedef {import("./casting.js").Casting} Casting */

/** The stages at which the ballots may have left the device, so that it is too late to withdraw them. */
const underWay = ["invited", "mixing", "resumed", "issued"];

/** Brings the waiting screen up to date, if that is the one shown. */
let update = () => {};

/**
 * @param {Visit} visit
 * @param {Choice[]} choices or none, to go on with those that the client has kept
 */
export function castAndWait(visit, choices) {
  const voter = booth;
  const casting = cast(visit.wallet, voter.code, choices, visit.gathering);
  casting.onEnd = (ended) => {
    if (voter !== booth) return;
    castings.delete(visit.wallet);
    admit(ended);
    showOutcome(ended);
  };
  noWayBack();
  showWait(visit.wallet, casting);
}

/**
 * The screen is drawn again only when its buttons change, so that it keeps the focus.
 * @param {string} wallet
 * @param {Casting} casting
 */
function showWait(wallet, casting) {
  const layout = () => String([Boolean(casting.error), casting.shared, casting.progress.gathering]);
  const stop = async () => {
    await withdraw(wallet, casting);
    await signIn();
  };
  show("wait", () => {
    const { error, shared, progress: { gathering } } = casting;
    const [drawn, status] = [layout(), element("p", { id: "status", role: "status" })];
    const bar = element("progress", { "aria-label": text("wait.title") });
    const stopButton = button("stop", text("wait.stop"), stop);
    update = () => {
      if (layout() !== drawn) return redraw();
      const { stage, count, needed } = casting.progress;
      const words = describe(casting);
      if (status.textContent !== words) status.textContent = words; // a screen reader would repeat it
      status.dataset.stage = stage;
      stopButton.hidden = underWay.includes(stage);
      if (stage === "queued" && count < needed) bar.value = count / needed;
      else bar.removeAttribute("value");
    };
    update();
    return [text("wait.title"),
      element("div", { class: "card" }, ...gatheringOf(casting), !gathering && !error && bar, status),
      paragraph(text(shared ? "wait.keptShared" : gathering ? "wait.keptGathering" : "wait.kept")),
      afterDoubleTap(element("div", { class: error || gathering ? "actions" : "actions minor" },
        Boolean(error) && button("again", text("again"), () => void run(wallet, casting)),
        gathering > 0 && reminderButton(gathering),
        leaveButton("leave.waiting"),
        gathering > 0 && !shared && button("forget", text("wait.forget"), () => (forgetCode(wallet, casting), redraw())),
        stopButton))];
  });
}

/** @param {Casting} casting */
function describe({ error, progress }) {
  if (error) return explain(error);
  const { stage, count, needed, saved, gathering } = progress;
  if (saved > 0 && stage === "queued") return text("wait.rest", { saved });
  return text(stage === "queued" && gathering ? "wait.gathering" : `wait.${stage}`, { count, needed });
}

/** @param {Casting} casting */
function gatheringOf({ progress: { gathering } }) {
  return gathering ? [paragraph(text("gathering.title")), paragraph(text("gathering.time", { time: new Date(gathering) }), "time")] : [];
}

/** @param {number} time */
function reminderButton(time) {
  const address = location.origin + location.pathname;
  return button("remind", text("gathering.remind"), () => saveFile("vote.ics", "text/calendar",
    referendumClient.reminder(time, text("reminder.title", { vote: settings.name }), text("reminder.note", { address }))));
}

/** Shows the votes that go on without their voters, beside whatever screen there is. */
export function drawCastings() {
  if (shown() === "wait") update();
  const cards = [...castings].filter(([wallet]) => wallet !== booth.visit?.wallet).map(([wallet, casting]) => {
    const { outcome, error } = casting;
    return element("section", { class: "card notice", "data-outcome": outcome ?? "" },
      element("h2", { class: outcome === "saved" ? "good" : "" }, text(`casting.${outcome ?? "waiting"}`)),
      ...(outcome ? [paragraph(text("casting.details"))] : [...gatheringOf(casting), paragraph(describe(casting))]),
      Boolean(error) && actions(button(`again-${wallet}`, text("again"), () => void run(wallet, casting))));
  });
  if (cards.map((card) => card.textContent).join("") !== part("castings").textContent) part("castings").replaceChildren(...cards);
}
