// The first screen. It says nothing of the hours, which only a voter's office knows.

import { booth } from "./booth.js";
import { keepsCheckCodes } from "./check-codes.js";
import { actions, button, element, form, paragraph } from "./dom.js";
import { openCheck, signIn } from "./flow.js";
import { text } from "./language.js";

/** @returns {import("./dom.js").Drawing} */
export function drawCode() {
  return [text("code.title"),
    keepsCheckCodes() && paragraph(`${text("code.keeps")} ${text("keeps")}`, "card notice"),
    paragraph(text("code.intro")),
    form(() => signIn(),
      ...codeField(text("code.hint"), true),
      actions(element("button", { id: "sign-in" }, text("code.submit")),
        button("second", text("code.second"), () => openCheck("second")), button("from-file", text("code.file"), () => openCheck("file"))))];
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
    booth.steps = new Set(["file", "second"]); // Forward must not lead to another code's choices
  });
  submitOnEnter(field);
  return [element("label", { for: "code" }, text("code.label")), element("p", { id: "code-hint", class: "quiet" }, hint), field];
}

/** @param {HTMLTextAreaElement} field */
export function submitOnEnter(field) {
  field.addEventListener("beforeinput", (event) => {
    if (event.inputType !== "insertLineBreak") return;
    event.preventDefault();
    field.form?.requestSubmit();
  });
}
