// Shows the votes of this device whose voters are not at the screen. No card names a choice.

import { booth } from "./booth.js";
import { castings, removeNotice, run, underWay } from "./casting.js";
import { button, element, paragraph, part, room } from "./dom.js";
import { text } from "./language.js";
import { coded, entries } from "./ledger.js";
import { progressOf, spaceFor } from "./texts.js";

export function drawCards() {
  const all = entries();
  all.delete(booth.visit?.wallet ?? "");
  const votes = [...all].sort(([, a], [, b]) => a.number - b.number).map(([wallet, entry]) => ({ wallet, entry, state: stateOf(wallet, entry) }));
  const count = votes.filter(({ state }) => !["saved", "held", "stopped"].includes(state)).length;
  const [pending, cards] = [count > 0 ? text("casting.pending", { count }) : "", votes.map(cardOf)];
  // A screen reader would repeat what is written again.
  if (pending !== part("pending").textContent) part("pending").textContent = pending;
  const places = part("castings").children;
  if (places.length !== cards.length) part("castings").replaceChildren(...cards.map(() => room(element("div"))));
  for (const [i, card] of cards.entries()) if (card.textContent !== places[i].textContent) places[i].replaceChildren(card);
}

/**
 * Without the voter's code, the page cannot ask what became of a held vote at the close.
 * @param {string} wallet
 * @param {import("./ledger.js").Entry} entry
 */
function stateOf(wallet, { outcome, until = Infinity }) {
  if (outcome) return Date.now() < until ? outcome : "wasHeld";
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
    state !== "stopped" && paragraph(text("keeps")),
    casting ? spaceFor(paragraph(progressOf(casting))) : !outcome && underWay.has(wallet) && paragraph(text("wait.otherTab")),
    element("div", { class: "actions minor" },
      Boolean(casting?.error) && button(`again-${number}`, text("again"), () => void run(wallet)),
      state !== "waiting" && button(`dismiss-${number}`, text("casting.dismiss"), () => removeNotice(wallet))));
}
