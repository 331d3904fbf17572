// Follows receipts up to the total.

import { booth, leaveButton } from "./booth.js";
import { codeField } from "./code.js";
import { actions, button, element, form, paragraph } from "./dom.js";
import { check } from "./flow.js";
import { text } from "./language.js";
import { questionCard, wordingOf } from "./texts.js";

const maxReceiptsSize = 16 << 20;
const notCounted = ["uncounted", "withdrawn", "reinstated", "voteWithdrawn", "belowFloor", "broken", "displaced"];

/** @returns {import("./dom.js").Drawing} */
export function drawFile() {
  const file = element("input", { id: "file", type: "file", required: "", "aria-describedby": "problem" });
  const read = async () => check((await file.files?.[0]?.slice(0, maxReceiptsSize + 1).text()) ?? "");
  return [text("file.title"),
    paragraph(text("file.intro")),
    form(read,
      element("label", { for: "file" }, text("file.label")),
      element("p", {}, file),
      ...codeField(text("file.hint"), false),
      actions(element("button", { id: "check" }, text("file.submit")), leaveButton()))];
}

/** @returns {import("./dom.js").Drawing} */
export function drawChecked() {
  const { receipts, checks } = /** @type {NonNullable<typeof booth.checked>} */ (booth.checked);
  const waiting = checks.some(({ standing }) => ["held", "pending", "unreachable"].includes(standing));
  return [text("check.title"),
    ...checks.map(({ referendum, own, choice, standing, office, seals, withdrawals }) => questionCard(referendum, own ? choice : undefined,
      !own && paragraph(anybodys(referendum, choice)),
      paragraph(text(standing === "counted" ? countedAs(choice) : `check.${standing}`, { office }), standing === "counted" && own ? "good" : notCounted.includes(standing) ? "bad" : ""),
      standing === "counted" && withdrawals && paragraph(text("check.withdrawals")),
      seals.length > 0 && element("ol", { class: "quiet" }, ...seals.map((seal) =>
        element("li", {}, text(seal.noAnswer > 0 ? "check.sealApart" : "check.seal", seal)))))),
    actions(leaveButton(), waiting && button("check", text("check.again"), () => check(receipts)))];
}

/**
 * Says that nothing ties a ballot to the voter at the screen. If its choice is known, the code was right and the receipt is old.
 * @param {number} referendum
 * @param {number | undefined} choice
 */
function anybodys(referendum, choice) {
  if (choice === undefined) return text("check.anybodys");
  return text("check.oldReceipt", { option: wordingOf(referendum).options[choice] ?? text("review.skipped") });
}

/**
 * A ballot for no answer is in no total. Without its code a file's choice is not shown, so the words must then fit both.
 * @param {number | undefined} choice
 */
function countedAs(choice) {
  if (choice === undefined) return "check.countedOrApart";
  return choice < 0 ? "check.apart" : "check.counted";
}
