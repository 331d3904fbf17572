// Choosing, and the review from which a vote is cast.

import { booth, leaveButton, step } from "./booth.js";
import { actions, afterDoubleTap, button, element, form, paragraph, show } from "./dom.js";
import { inLanguage, questionCard, text, wordingOf } from "./texts.js";
import { castAndWait } from "./wait.js";

const noAnswer = -1;
/** The problems after which another try can succeed. */
const passing = [undefined, "voided", "notOpen"];

/**
 * The questions on which this code can still vote.
 * @param {Visit} visit
 */
export function answerable(visit) {
  return visit.questions.filter(({ hours, used, result }) => hours === "open" && !used &&
    (!result || (result.state === "notSaved" && passing.includes(result.problem?.key))));
}

/** @param {Question} question */
export function hoursOf({ hours, opens, lastCall, closes }) {
  return text(`hours.${hours}`, { opens: new Date(opens), lastCall: new Date(lastCall), closes: new Date(closes) });
}

/** @param {Visit} visit */
export function askChoices(visit) {
  const questions = answerable(visit);
  const next = () => {
    if (questions.every(({ referendum }) => pickOf(referendum) === noAnswer)) throw { key: "nothingChosen" };
    step("review", () => review(visit));
  };
  show("choose", () => [text("choose.title"),
    paragraph(text("choose.office", { office: visit.office })),
    visit.gathering > 0 && paragraph(text("choose.gathering", { time: new Date(visit.gathering) }), "card notice"),
    form(next,
      ...questions.map(fieldsetOf),
      ...visit.questions.filter(({ hours }) => hours !== "open").map((question) =>
        questionCard(question.referendum, undefined, paragraph(hoursOf(question), "quiet"))),
      actions(element("button", { id: "review" }, text("choose.submit")), leaveButton("leave.unvoted")))]);
}

/** @param {number} referendum */
function pickOf(referendum) {
  return booth.picks.get(referendum) ?? noAnswer;
}

/** @param {Question} question */
function fieldsetOf(question) {
  const { referendum } = question;
  const wording = wordingOf(referendum);
  const [heading, ...paragraphs] = wording.paragraphs;
  /** @type {(choice: number, label: Node) => Node} */
  const radio = (choice, label) => {
    const input = element("input", { type: "radio", name: `q${referendum}`, value: `${choice}` });
    input.checked = booth.picks.get(referendum) === choice;
    input.addEventListener("change", () => booth.picks.set(referendum, choice));
    return element("label", { class: choice === noAnswer ? "option quiet" : "option" }, input, label);
  };
  return element("fieldset", { class: "card" },
    element("legend", inLanguage(wording), heading),
    ...paragraphs.map((words) => element("p", inLanguage(wording), words)),
    paragraph(hoursOf(question), "quiet"),
    ...wording.options.map((option, choice) => radio(choice, element("span", inLanguage(wording), option))),
    radio(noAnswer, element("span", {}, text("choose.skip"))));
}

/**
 * Every question that was shown gets its ballot now, since a voter who came back for
 * one question might never find a batch. The review says so.
 * @param {Visit} visit
 */
function review(visit) {
  /** @type {Choice[]} */
  const choices = answerable(visit).map(({ referendum }) => [referendum, pickOf(referendum)]);
  const submit = () => {
    castAndWait(visit, choices);
    void navigator.storage?.persist?.(); // or a browser that is short of space may delete the wallet
  };
  show("review", () => [text("review.title"),
    ...choices.map(([referendum, choice]) => questionCard(referendum, choice, choice === noAnswer && paragraph(text("review.skippedFinal"), "bad"))),
    visit.gathering > 0 && element("div", { class: "card notice" },
      paragraph(text("gathering.title")), paragraph(text("gathering.time", { time: new Date(visit.gathering) }), "time"), paragraph(text("review.gathering"))),
    paragraph(text("review.final")),
    afterDoubleTap(actions(
      button("cast", text(visit.gathering ? "review.submitLater" : "review.submit"), submit),
      button("back", text("review.back"), () => history.back())))]);
}
