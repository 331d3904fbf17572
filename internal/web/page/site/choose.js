// Choosing, and the review from which a vote is cast.

import { booth, go, leaveButton, visitInBooth } from "./booth.js";
import { actions, button, element, form, paragraph } from "./dom.js";
import { answerable, castAndWait } from "./flow.js";
import { text } from "./language.js";
import { clockWarning, hoursOf, inLanguage, questionCard, roleOf, wordingOf } from "./texts.js";

const noAnswer = -1;

/** @returns {import("./dom.js").Drawing} */
export function drawChoose() {
  const visit = visitInBooth();
  const questions = answerable(visit);
  const next = () => {
    if (nothingChosen()) throw { key: "nothingChosen" };
    booth.cast = undefined;
    go("review");
  };
  return [text("choose.title"),
    paragraph(text("choose.office", { office: visit.office })),
    visit.unheard && paragraph(text("choose.unheard"), "card notice"),
    clockWarning(visit.skew),
    form(next,
      ...questions.flatMap((question) => [introductionOf(question), fieldsetOf(question)]),
      ...visit.questions.filter(({ hours }) => hours === "early" || hours === "closed").map((question) =>
        questionCard(question.referendum, undefined, paragraph(hoursOf(question), "quiet"))),
      paragraph(text("choose.skipHelp"), "quiet"),
      actions(element("button", { id: "review" }, text("choose.submit")), leaveButton("leave.unvoted")))];
}

/**
 * Says that an online ballot may not count, while the voter can still vote on paper.
 * @param {Question | undefined} question
 */
function floorWarning(question) {
  const { floor, office } = visitInBooth();
  return Boolean(question?.belowFloor) && paragraph(text("choose.belowFloor", { floor, office }), "held");
}

/** @param {number} referendum */
function pickOf(referendum) {
  return booth.picks.get(referendum) ?? noAnswer;
}

function nothingChosen() {
  return answerable(visitInBooth()).every(({ referendum }) => pickOf(referendum) === noAnswer);
}

/**
 * Forward also leads to the review, and the ticks may have changed since it was last shown.
 * @returns {[import("./booth.js").State, string] | undefined}
 */
export function detourFromReview() {
  return nothingChosen() ? ["choose", "problem.nothingChosen"] : undefined;
}

/**
 * The three questions of a group follow each other, and the initiative is the first.
 * @param {Question} question
 */
function introductionOf({ referendum }) {
  return wordingOf(referendum).role === "initiative" && paragraph(text("choose.group"), "card notice");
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
    input.addEventListener("change", () => referendumClient.choose([...booth.picks.set(referendum, choice)]));
    return element("label", { class: choice === noAnswer ? "option quiet" : "option" }, input, label);
  };
  return element("fieldset", { class: "card" },
    element("legend", inLanguage(wording), heading),
    roleOf(wording),
    ...paragraphs.map((words) => element("p", inLanguage(wording), words)),
    paragraph(hoursOf(question), "quiet"),
    question.hours === "late" && paragraph(text("hours.lateHelp")),
    floorWarning(question),
    ...wording.options.map((option, choice) => radio(choice, element("span", inLanguage(wording), option))),
    radio(noAnswer, element("span", {}, text("choose.skip"))));
}

/**
 * Every question that was shown gets its ballot now, so that the office cannot tell
 * which were skipped. The review says that this is final. Those past their last call are left out
 * unless one is answered, since the office refuses them to all who did not begin in time.
 * @returns {import("./dom.js").Drawing}
 */
export function drawReview() {
  const visit = visitInBooth();
  const finishes = answerable(visit).some(({ referendum, hours }) => hours === "late" && pickOf(referendum) !== noAnswer);
  /** @type {Choice[]} */
  const choices = answerable(visit).filter(({ hours }) => finishes || hours !== "late").map(({ referendum }) => [referendum, pickOf(referendum)]);
  referendumClient.choose(choices);
  const submit = async () => {
    await castAndWait(choices);
    void navigator.storage?.persist?.(); // or a browser that is short of space may delete the wallet
  };
  return [text("review.title"),
    ...choices.map(([referendum, choice]) => questionCard(referendum, choice, choice === noAnswer
      ? paragraph(text("review.skippedFinal"), "bad")
      : floorWarning(visit.questions.find((question) => question.referendum === referendum)))),
    paragraph(text("review.final")),
    actions(
      booth.cast === "failed" ? button("again", text("again"), submit) : button("cast", text("review.submit"), submit),
      button("back", text("review.back"), () => history.back()))];
}
