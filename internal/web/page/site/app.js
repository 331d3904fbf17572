// Starts the page. The modules, from the bottom up:
//
//   dom, texts, shelf, client   nodes, words, storage, and the WebAssembly client
//   casting                     votes that were cast, and go on whatever the screen shows
//   booth                       the voter at the screen, and when they are forgotten
//   code, choose, wait, outcome, check   the screens, in the order in which a voter meets them

import { openBooth } from "./booth.js";
import { resumeCastings, watchCastings } from "./casting.js";
import { loadClient } from "./client.js";
import { askCode } from "./code.js";
import { attempt, element, part, redraw, show } from "./dom.js";
import settings from "./settings.js";
import { offerLanguages, text } from "./texts.js";
import { drawCastings } from "./wait.js";

let fingerprint = "";

function drawFrame() {
  part("name").textContent = settings.name;
  part("about").replaceChildren(
    element("p", {}, fingerprint && text("about.fingerprint", { fingerprint })),
    element("p", {}, settings.bridge && text("about.trial")));
}

offerLanguages(() => {
  drawFrame();
  drawCastings();
  redraw();
});
drawFrame();
if (isSecureContext) {
  openBooth(askCode, drawCastings);
  watchCastings(drawCastings);
  void attempt(() => loadClient((checked) => {
    fingerprint = checked;
    drawFrame();
    resumeCastings();
  }));
} else {
  show("insecure", () => [text("code.title"), element("p", { class: "bad" }, text("problem.insecure"))]);
}
