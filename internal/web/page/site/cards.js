// Shows the votes of this device whose voters are not at the screen. No card names a choice.

import { booth } from "./booth.js";
import { castings, removeNotice, run, underWay } from "./casting.js";
import { button, element, paragraph, part } from "./dom.js";
import { text } from "./language.js";
import { coded, entries } from "./ledger.js";
import { progressOf } from "./texts.js";

export function drawCards() {
  const all = entries();
  all.delete(booth.visit?.wallet ?? "");
  const votes = [...all].sort(([, a], [, b]) => a.number - b.number).map(([wallet, entry]) => ({ wallet, entry, state: entry.outcome ?? stateOf(wallet) }));
  const count = votes.filter(({ state }) => !["saved", "held", "stopped"].includes(state)).length;
  const [pending, cards] = [count > 0 ? text("casting.pending", { count }) : "", votes.map(cardOf)];
  // A screen reader would repeat what is written again.
  if (pending !== part("pending").textContent) part("pending").textContent = pending;
  if (cards.map((card) => card.textContent).join("") !== part("castings").textContent) part("castings").replaceChildren(...cards);
}

/** @param {string} wallet */
function stateOf(wallet) {
  return castings.has(wallet) || underWay.has(wallet) || coded().includes(wallet) ? "waiting" : "needsCode";
}

/** @param {{ wallet: string, entry: import("./ledger.js").Entry, state: string }} vote */
function cardOf({ wallet, entry: { number, time, outcome }, state }) {
  const casting = outcome ? undefined : castings.get(wallet);
  return element("section", { class: "card notice", "data-state": state },
    element("h2", { class: state === "saved" ? "good" : ["waiting", "held", "stopped"].includes(state) ? "" : "bad" }, text(`casting.${state}`, { number })),
    paragraph(text("casting.time", { time: new Date(time - time % 60_000) }), "quiet"),
    state === "needsCode" && paragraph(text("casting.needsCodeHelp")),
    outcome && paragraph(text("casting.details")),
    casting ? paragraph(progressOf(casting)) : !outcome && underWay.has(wallet) && paragraph(text("wait.otherTab")),
    element("div", { class: "actions minor" },
      Boolean(casting?.error) && button(`again-${number}`, text("again"), () => void run(wallet)),
      state !== "waiting" && button(`dismiss-${number}`, text("casting.dismiss"), () => removeNotice(wallet))));
}
