// Follows receipts up to the total.

import { booth, leaveButton, noWayBack } from "./booth.js";
import { client } from "./client.js";
import { codeField } from "./code.js";
import { actions, button, element, form, paragraph, show } from "./dom.js";
import { questionCard, text } from "./texts.js";

const maxReceiptsSize = 1 << 20;

export function askFile() {
  const file = element("input", { id: "file", type: "file", required: "", "aria-describedby": "problem" });
  const read = async () => check((await file.files?.[0]?.slice(0, maxReceiptsSize + 1).text()) ?? "", booth.code);
  show("file", () => [text("file.title"),
    paragraph(text("file.intro")),
    form(read,
      element("label", { for: "file" }, text("file.label")),
      element("p", {}, file),
      ...codeField(text("file.hint"), false),
      actions(element("button", { id: "check" }, text("file.submit")), leaveButton()))]);
}

/**
 * @param {string} receipts
 * @param {string} code
 */
export async function check(receipts, code) {
  const voter = booth;
  const checks = await (await client()).verify(receipts, code);
  if (voter !== booth) return;
  const waiting = checks.some(({ standing }) => standing === "pending" || standing === "unreachable");
  noWayBack();
  show("checked", () => [text("check.title"),
    ...checks.map(({ referendum, choice, standing, office, seals }) => questionCard(referendum, choice,
      paragraph(text(`check.${standing}`, { office }), standing === "counted" ? "good" : standing === "uncounted" || standing === "broken" ? "bad" : ""),
      seals.length > 0 && element("ol", { class: "quiet" }, ...seals.map((seal) => element("li", {}, text("check.seal", seal)))))),
    actions(leaveButton(), waiting && button("check", text("check.again"), () => check(receipts, code)))]);
}
