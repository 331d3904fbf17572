// Says whether this code has voted: after a vote, on a later visit, on another device, or after the close.

import { leaveButton, visitInBooth } from "./booth.js";
import { actions, button, element, paragraph } from "./dom.js";
import { answerable, mayBegin, signIn } from "./flow.js";
import { explain, text } from "./language.js";
import { receiptButtons } from "./receipts.js";
import { hoursOf, questionCard } from "./texts.js";

/** @param {Question} question */
function stateOf({ result, used, held, barred, hours }) {
  if (barred === "voteWithdrawn" || (barred && result?.state !== "saved")) return barred;
  if (result?.state === "notKnown" && result.lodged && ["cancelled", "noLongerHeld"].includes(result.problem?.key ?? "")) return "withdrawn";
  if (result && result.state !== "notSaved") return result.state;
  const problem = result?.problem?.key;
  if (problem ? problem === "served" : used) return "elsewhere";
  if (problem ? problem === "heldElsewhere" : held) return hours === "closed" ? "refused" : "heldElsewhere";
  if (result?.problem?.notice) return "keptOut";
  if (result?.lodged && problem === "closed") return "withdrawn"; // its office did sign for it
  if (problem && problem !== "closed") return "refused";
  if (hours === "closed" || (problem && hours === "unknown")) return "missed";
  return problem ? "refused" : hours;
}

/** The first of these states that any question has gives the screen its title. */
const titles = ["voteWithdrawn", "withdrawn", "notKnown", "keptOut", "refused", "held", "heldElsewhere", "saved", "elsewhere", "cancelled", "unknown", "open", "early", "late", "missed"];

/** @returns {import("./dom.js").Drawing} */
export function drawDone() {
  const visit = visitInBooth();
  const { questions, receipts, office } = visit;
  const otherVote = visit.unheard?.key === "otherVote" || questions.some(({ result }) => result?.problem?.key === "otherVote");
  const states = questions.map(stateOf).map((state) => otherVote && state === "held" ? "notKnown" : state);
  const lost = questions.some(({ result }, i) => result && states[i] === "missed");
  const held = questions.filter((_, i) => isHeld(states[i]));
  let title = titles.find((state) => states.some((other) => other === state)) ?? "none";
  const saved = states.includes("saved"); // or else the file has only the office's word that it held the ballots
  if ((saved || states.includes("held")) && (title === "refused" || title === "keptOut" || lost)) title = "partly";
  else if (title === "refused" && states.includes("cancelled")) title = "cancelled";
  const more = title === "refused" ? "again" : ["open", "unknown", "late", "notKnown", "withdrawn"].includes(title) ? "done.vote" : "done.more";
  const unconfirmed = questions.some(({ result }) => result?.problem?.notice === "unconfirmed");
  const remains = states.includes("early") || mayBegin(visit);
  return [text(`done.${title}`),
    (saved || states.includes("held")) && checkCodeCard(visit), // first, so that it is in view on a phone
    otherVote && paragraph(text("done.otherVote", { office }), "card notice"),
    states.includes("voteWithdrawn") && paragraph(text("problem.voteWithdrawn"), "card notice"),
    states.includes("cancelled") && paragraph(text(saved || states.includes("elsewhere") ? "done.cancelledRest" : "problem.cancelled"), "card notice"),
    remains && !otherVote && (saved || held.length > 0) && paragraph(text("done.remains"), "card notice"),
    states.includes("elsewhere") && paragraph(text("done.elsewhereHelp", { office }), "card notice"),
    states.includes("heldElsewhere") && paragraph(text("done.heldElsewhereHelp", { office }), "card notice"),
    held.length > 0 && heldHelp(visit, held, !remains && !states.includes("notKnown") && !states.includes("withdrawn")),
    ...questions.map((question, i) => cardOf(question, states[i])),
    questions.some(({ result }) => result?.lodged && ["saved", "held"].includes(result.state)) && paragraph(text("done.lodged"), "quiet"),
    receipts !== "" && (visit.unkept ? paragraph(text("done.unkept"), "card notice") : paragraph(text(saved ? "done.keep" : "done.keepHeld"), "quiet")),
    actions(
      answerable(visit).length > 0 && button("more", text(more), () => signIn("choose")),
      (["notKnown", "withdrawn"].includes(title) || states.includes("early") || visit.unkept || unconfirmed) && button("again", text("again"), () => signIn()),
      leaveButton(),
      ...receiptButtons(visit))];
}

/**
 * It is shown unasked, since a page that cheats could behave whenever its voter asked for the code.
 * It links to no checker, because a false page would link to a false one.
 * @param {Visit} visit
 */
export function checkCodeCard({ checkCodes, questions }) {
  const forgotten = questions.some(({ result }) => result && result.choice === undefined);
  return (checkCodes.length > 0 || forgotten) && element("section", { class: "card" },
    checkCodes.length > 0 && element("h2", {}, text("done.checkCode")),
    ...checkCodes.map((code) => element("p", { class: "check-code", dir: "ltr" }, code)),
    checkCodes.length > 0 && paragraph(text("done.checkCodeHelp")),
    forgotten && paragraph(text("done.forgotten"), "quiet"));
}

/** @param {string} state */
function isHeld(state) {
  return state === "held" || state === "heldElsewhere";
}

/**
 * Says what "held" means. After the close only the office's silence leaves a ballot so.
 * @param {Visit} visit
 * @param {Question[]} held
 * @param {boolean} finished no other question needs the voter
 */
function heldHelp({ office, floor }, held, finished) {
  const open = held.some(({ hours, closes }) => hours === "unknown" ? Date.now() < closes : hours !== "closed");
  const keys = open ? [...finished ? ["done.heldLeave"] : [], "done.heldHelp", "done.heldPaper"] : ["done.heldHelp", "done.heldUnheard"];
  return element("div", { class: "card notice" }, ...keys.map((key) => paragraph(text(key, { office, floor }))));
}

/**
 * @param {Question} question
 * @param {string} state
 */
function cardOf(question, state) {
  const { referendum, result } = question;
  if (isHeld(state)) return questionCard(referendum, state === "held" ? result?.choice : undefined, paragraph(text("question.held"), "held"));
  if (state === "voteWithdrawn" || state === "cancelled") return questionCard(referendum, undefined, paragraph(text(`question.${state}`), "bad"));
  const voted = state === "saved" || state === "elsewhere";
  return questionCard(referendum, state === "saved" ? result?.choice : undefined,
    paragraph(text(`question.${state}`), voted ? "good" : state === "early" || state === "open" ? "" : "bad"),
    !voted && result?.problem && result.problem.key !== "closed" && paragraph(explain(result.problem)),
    state === "refused" && !result?.problem && paragraph(text("problem.stranded")),
    state === "keptOut" && paragraph(text(`notice.${result?.problem?.notice}`)),
    state === "late" && paragraph(text("hours.lateHelp")),
    state === "missed" && result && paragraph(text("question.absent")),
    question.paper && (state === "refused" ? (result?.problem?.key ?? "stranded") === "stranded" : state === "missed" || state === "keptOut") &&
      paragraph(text("problem.strandedPaper")),
    !voted && state !== "notKnown" && result?.problem?.key !== "cancelled" && paragraph(hoursOf(question), "quiet"));
}
