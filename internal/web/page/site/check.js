// The screens for checking: what another device has cast, and whether receipts lead to the total.

import { booth, go, leaveButton } from "./booth.js";
import { codeField, submitOnEnter } from "./code.js";
import { actions, button, element, form, paragraph } from "./dom.js";
import { check, checkChoices } from "./flow.js";
import { text } from "./language.js";
import { checkCodeCard } from "./outcome.js";
import { questionCard, wordingOf } from "./texts.js";

const maxReceiptsSize = 16 << 20;
const notCounted = ["uncounted", "withdrawn", "reinstated", "voteWithdrawn", "belowFloor", "broken", "displaced"];

/** @returns {import("./dom.js").Drawing} */
export function drawSecond() {
  const field = element("textarea", {
    id: "check-code", rows: "2", dir: "ltr", required: "", spellcheck: "false", autocapitalize: "characters", autocorrect: "off", autocomplete: "off",
    enterkeyhint: "go", "aria-describedby": "check-code-hint problem",
  });
  field.value = booth.checkCode ?? "";
  field.addEventListener("input", () => (booth.checkCode = field.value));
  submitOnEnter(field);
  return [text("second.title"),
    paragraph(text("second.intro")),
    form(checkChoices,
      ...codeField(text("second.codeHint"), true),
      element("label", { for: "check-code" }, text("second.label")),
      element("p", { id: "check-code-hint", class: "quiet" }, text("second.hint")),
      field,
      actions(element("button", { id: "compare" }, text("file.submit")), leaveButton()))];
}

/**
 * A ballot that the check code does not give may be a cheat's, or an honest one of another visit. The code may also be
 * a housemate's. Only the voter knows, so she is asked, and the alarm comes on her word.
 * @returns {import("./dom.js").Drawing}
 */
export function drawFound() {
  const { office, receipts, found } = /** @type {Second} */ (booth.found);
  const unmatched = found.some(({ state }) => state === "unmatched");
  const [asking, alarm] = [unmatched && !booth.unmatched, booth.unmatched === "alarm"];
  const shown = found.some(({ choice }) => choice !== undefined);
  const counts = found.some(({ state }) => state === "saved" || state === "unmatched");
  const title = alarm ? "alarm" : asking ? "ask" : shown ? "found" : unmatched ? "notChecked" : "none";
  const cancelled = title === "none" && found.some(({ state }) => state === "withdrawn");
  /** @param {typeof booth.unmatched} verdict */
  const conclude = (verdict) => () => ((booth.unmatched = verdict), go("found"));
  return [text(cancelled ? "done.cancelled" : `second.${title}Title`),
    alarm && paragraph(text("second.alarmHelp", { office }), "card notice bad"),
    asking && element("div", { class: "card notice" }, paragraph(text("second.ask")), element("div", { class: "actions minor" },
      button("same-visit", text("second.sameVisit"), conclude("alarm")), button("other-visit", text("second.otherVisit"), conclude("notChecked")))),
    shown && paragraph(text("second.compare", { office }), "card notice"),
    ...found.map(({ referendum, state, choice, failed, paper }) => questionCard(referendum, choice,
      verdictOf(state === "unmatched" ? booth.unmatched ?? "notChecked" : state === "withdrawn" && counts ? "cancelled" : state, failed ?? office),
      paper && (state === "belowFloor" || state === "missed") && paragraph(text("problem.strandedPaper")))),
    !asking && actions(leaveButton(), receipts !== "" && button("check", text("done.check"), () => check(receipts)))];
}

/**
 * Nothing here is called good, since only the voter knows whether a choice is hers.
 * @param {Second["found"][number]["state"] | "alarm" | "notChecked" | "cancelled"} state
 * @param {string} office
 */
function verdictOf(state, office) {
  const keys = { withdrawn: "problem.cancelled", cancelled: "done.cancelledRest", voteWithdrawn: "check.voteWithdrawn", belowFloor: "check.belowFloor", uncounted: "check.uncounted", held: "question.held" };
  const key = /** @type {Record<string, string>} */ (keys)[state] ?? `second.${state}`;
  return paragraph(text(key, { office }), state === "saved" || state === "notChecked" ? "" : state === "held" ? "held" : "bad");
}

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
  const visit = booth.visit?.receipts === receipts ? booth.visit : undefined; // or else they are a file's, or a second device's
  return [text("check.title"),
    ...checks.map(({ referendum, own, choice, standing, office, seals, withdrawals, paper }) => questionCard(referendum, own ? choice : undefined,
      !own && paragraph(visit && choice === undefined ? text("check.thisBrowsers") : anybodys(referendum, choice)),
      paragraph(text(standing === "counted" ? countedAs(choice) : `check.${standing}`, { office }), standing === "counted" && own ? "good" : notCounted.includes(standing) ? "bad" : ""),
      standing === "belowFloor" && paper && paragraph(text("problem.strandedPaper")),
      standing === "counted" && withdrawals && paragraph(text("check.withdrawals")),
      seals.length > 0 && element("ol", { class: "quiet" }, ...seals.map((seal) =>
        element("li", {}, text(seal.noAnswer > 0 ? "check.sealApart" : "check.seal", seal)))))),
    booth.visit && booth.visit.checkCodes.length > 0 && checkCodeCard(booth.visit),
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
