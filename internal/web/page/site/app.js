// Starts the page. Each module imports only those in the rows above its own:
//
//   language, storage, engine, unpack   words, the disk, cryptography, and decompression
//   dom                         nodes
//   texts, client               questions in words, and the WebAssembly client
//   pads, tab-lock              erasable secrets, and which tab may act
//   ledger                      the list of votes that the tabs share
//   casting, check-codes        votes that were cast, and go on whatever the screen shows; what a tab keeps of them
//   booth                       the voter at the screen, and when they are forgotten
//   flow                        which screen a voter's action leads to
//   receipts                    the buttons that two screens share
//   code, choose, wait, outcome, cards   what is drawn
//   check                       the screens for checking, which are loaded only when a voter asks for one

import { openBooth } from "./booth.js";
import { drawCards } from "./cards.js";
import { tend, watchCastings } from "./casting.js";
import { detourFromReview, drawChoose, drawReview } from "./choose.js";
import { checkScreens, loadClient } from "./client.js";
import { drawCode } from "./code.js";
import { attempt, element, part, redraw, show } from "./dom.js";
import { forgetSeen, watchHeld, watchHours } from "./flow.js";
import { openLedger } from "./ledger.js";
import { drawDone } from "./outcome.js";
import settings from "./settings.js";
import { text, warmTexts } from "./language.js";
import { offerLanguages } from "./texts.js";
import { drawWait, updateWait } from "./wait.js";

/**
 * The states of the page. Back and Forward move among those that are not final, and Back
 * from a final one, or to "code", empties the booth. Leaving, or idling, leads from any of them to "code".
 * @type {import("./booth.js").Screens}
 */
const screens = {
  code: { draw: drawCode, final: false }, //       to choose, wait or done, by how the vote stands; or to file or second
  choose: { draw: drawChoose, final: false }, //   to review
  review: { draw: drawReview, final: false, detour: detourFromReview }, // to wait
  wait: { draw: drawWait, final: true }, //        to done; or, after Stop, as from code
  done: { draw: drawDone, final: true }, //        to checked; or as from code
  file: forChecking("drawFile", false), //         to checked
  second: forChecking("drawSecond", false), //     to found
  found: forChecking("drawFound", true), //        to checked
  checked: forChecking("drawChecked", true),
};

/**
 * After a reload, Forward may lead to such a screen before it is loaded.
 * @param {keyof typeof import("./check.js")} name
 * @param {boolean} final
 * @returns {import("./booth.js").Screen}
 */
function forChecking(name, final) {
  return { draw: () => /** @type {NonNullable<typeof checkScreens>} */ (checkScreens)[name](), final, detour: () => checkScreens ? undefined : ["code", ""] };
}

let fingerprint = "";

function drawFrame() {
  part("name").textContent = settings.name;
  part("about").replaceChildren(
    element("p", {}, fingerprint && text("about.fingerprint", { fingerprint })),
    element("p", {}, settings.bridge && text("about.trial")));
}

offerLanguages(() => {
  drawFrame();
  drawCards();
  redraw();
});
drawFrame();
if (isSecureContext) {
  void openLedger();
  openBooth(screens, drawCards);
  setInterval(watchHeld, 1000);
  setInterval(watchHours, 1000);
  setInterval(forgetSeen, 1000);
  watchCastings(updateWait);
  watchCastings(drawCards);
  void attempt(() => loadClient((checked) => {
    fingerprint = checked;
    drawFrame();
    void tend();
    setTimeout(warmTexts);
  }));
} else {
  show("insecure", () => [text("code.title"), element("p", { class: "bad" }, text("problem.insecure"))]);
}
