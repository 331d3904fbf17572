// The first screen, and what a code leads to.

import { admit, booth, step } from "./booth.js";
import { askFile } from "./check.js";
import { answerable, askChoices } from "./choose.js";
import { client } from "./client.js";
import { actions, button, element, form, paragraph, show } from "./dom.js";
import { showOutcome } from "./outcome.js";
import settings from "./settings.js";
import { text } from "./texts.js";
import { castAndWait } from "./wait.js";

export function askCode() {
  const closed = Date.now() >= settings.closes;
  show("code", () => [text(closed ? "code.titleClosed" : "code.title"),
    paragraph(closed ? text("code.introClosed", { closes: new Date(settings.closes) }) : text("code.intro")),
    form(signIn,
      ...codeField(text("code.hint"), true),
      actions(element("button", { id: "sign-in" }, text("code.submit")), button("from-file", text("code.file"), () => step("file", askFile))))]);
}

/**
 * @param {string} hint
 * @param {boolean} required
 */
export function codeField(hint, required) {
  const field = element("textarea", {
    id: "code", rows: "2", dir: "ltr", spellcheck: "false", autocapitalize: "characters", autocorrect: "off", autocomplete: "off",
    enterkeyhint: "go", "aria-describedby": "code-hint problem",
  });
  field.required = required;
  field.value = booth.code;
  field.addEventListener("input", () => {
    booth.code = field.value;
    booth.steps = { code: askCode, file: askFile }; // Forward must not lead to another code's choices
  });
  field.addEventListener("beforeinput", (event) => {
    if (event.inputType !== "insertLineBreak") return;
    event.preventDefault();
    field.form?.requestSubmit();
  });
  return [element("label", { for: "code" }, text("code.label")), element("p", { id: "code-hint", class: "quiet" }, hint), field];
}

/** Finds out where the vote of the booth's code stands, and shows that. */
export async function signIn() {
  const [voter, { code }] = [booth, booth];
  const visit = await (await client()).signIn(code);
  if (voter !== booth || code !== booth.code) return;
  admit(visit);
  if (visit.unfinished) castAndWait(visit, []);
  else if (visit.notOnRoll) throw { key: "notOnRoll" };
  else if (visit.unheard?.key === "otherVote" && !visit.receipts) throw visit.unheard;
  else if (answerable(visit).length === 0 || visit.questions.some(({ result, used }) => result || used)) showOutcome(visit);
  else step("choose", () => askChoices(visit));
}
