// One function for each screen, in the order in which a voter meets them. The
// code is only ever held in memory.

import { actions, button, card, element, form, part, show } from "./dom.js";
import { withWallet } from "./shelf.js";
import { explain, text } from "./texts.js";

/** @typedef {{code: string, visit: Visit}} Voter */

/** The step of the waiting screen that each stage belongs to. */
const stepOf = new Map([
  ["joined", 0], ["queued", 0], ["again", 0], ["invited", 1], ["deposited", 1], ["resumed", 1], ["issued", 2], ["cast", 2],
]);
const maxReceiptsSize = 1 << 20;

/**
 * Runs an action, and announces its problem if it has one.
 * @param {() => Promise<void>} action
 */
export async function attempt(action) {
  part("problem").replaceChildren();
  try {
    await action();
  } catch (error) {
    part("problem").textContent = explain(error);
    part("problem").scrollIntoView({ block: "nearest" });
  }
}

export function askCode() {
  const code = element("input", {
    id: "code", type: "text", required: "", dir: "ltr", spellcheck: "false", autocapitalize: "characters", autocorrect: "off",
    "aria-describedby": "code-hint problem",
  });
  const signIn = async () => {
    const typed = code.value;
    const voter = { code: typed, visit: await referendumClient.signIn(typed) };
    if (voter.visit.unfinished) await vote(voter, []);
    else if (voter.visit.questions.some((question) => question.result)) showResults(voter);
    else askChoices(voter, []);
  };
  show("code", text("code.title"),
    element("p", {}, text("code.intro")),
    form(() => attempt(signIn),
      element("label", { for: "code" }, text("code.label")),
      element("p", { id: "code-hint", class: "quiet" }, text("code.hint")),
      code,
      actions(element("button", { id: "sign-in" }, text("code.submit")), button("from-file", text("code.file"), askFile))));
}

/**
 * The questions that have no ballot yet.
 * @param {Visit} visit
 */
function unanswered(visit) {
  return visit.questions.filter(({ result }) => !result || !(result.saved || ["closed", "tokenUsed"].includes(result.problem?.key ?? "")));
}

/**
 * @param {Voter} voter
 * @param {Choice[]} earlier
 */
function askChoices(voter, earlier) {
  const questions = unanswered(voter.visit);
  const next = async () => {
    const picked = new FormData(sheet);
    const choices = questions.map(({ id }) => ({ id, option: String(picked.get(`q-${id}`) ?? "") })).filter(({ option }) => option);
    if (choices.length === 0) throw { key: "nothingChosen", detail: "" };
    review(voter, choices);
  };
  const sheet = form(() => attempt(next),
    ...questions.map((question) => fieldsetOf(question, earlier.find(({ id }) => id === question.id)?.option)),
    actions(element("button", { id: "review" }, text("choose.submit"))));
  show("choose", text("choose.title"), element("p", {}, text("choose.office", { office: voter.visit.office })), sheet);
}

/**
 * This device's clock may be wrong, so a question that looks closed can still
 * be answered. The office has the last word.
 * @param {Question} question
 * @param {string | undefined} chosen
 */
function fieldsetOf({ id, text: wording, options, opens, closes }, chosen) {
  /** @type {(value: string, label: string) => Node} */
  const radio = (value, label) => element("label", { class: value ? "option" : "option quiet" },
    element("input", { type: "radio", name: `q-${id}`, value, ...(value === chosen && { checked: "" }) }),
    element("span", { dir: "auto" }, label));
  const state = Date.now() < opens ? "early" : Date.now() < closes ? "open" : "late";
  return element("fieldset", { class: "card" },
    element("legend", { dir: "auto" }, wording),
    element("p", { class: state === "open" ? "quiet" : "bad" }, text(`choose.${state}`, { opens: new Date(opens), closes: new Date(closes) })),
    ...options.map((option) => radio(option, option)),
    radio("", text("choose.skip")));
}

/**
 * @param {Voter} voter
 * @param {Choice[]} choices
 */
function review(voter, choices) {
  show("review", text("review.title"),
    ...unanswered(voter.visit).map((question) => {
      const option = choices.find(({ id }) => id === question.id)?.option;
      return card(question.text, element("p", {}, option ? text("review.choice", { option }) : text("review.skipped")));
    }),
    element("p", {}, text("review.final")),
    actions(
      button("cast", text("review.submit"), () => attempt(() => vote(voter, choices))),
      button("back", text("review.back"), () => askChoices(voter, choices))));
}

/**
 * @param {Voter} voter
 * @param {Choice[]} choices
 */
async function vote({ code, visit }, choices) {
  await withWallet(visit.wallet, async () => {
    try {
      showResults({ code, visit: await referendumClient.vote(code, choices, showWaiting()) });
    } catch (error) {
      show("stopped", text("stopped.title"), element("p", {}, text("stopped.intro")),
        actions(button("again", text("stopped.again"), () => attempt(() => vote({ code, visit }, choices)))));
      throw error;
    }
  });
}

/** @returns {(progress: Progress) => void} */
function showWaiting() {
  const steps = ["queue", "shuffle", "cast"].map((step) => element("li", {}, text(`wait.step.${step}`)));
  const bar = element("progress", { "aria-label": text("wait.title") });
  const status = element("p", { id: "status", role: "status" });
  show("wait", text("wait.title"),
    element("div", { class: "card" }, element("ol", { class: "steps" }, ...steps), bar, status),
    element("p", { class: "quiet" }, text("wait.closing")));
  /** @param {Progress} progress */
  const report = ({ stage, count, needed }) => {
    const words = text(`wait.${stage}`, { count, needed });
    if (status.textContent !== words) status.textContent = words; // a screen reader would repeat it
    status.dataset.stage = stage;
    if (stepOf.has(stage)) steps.forEach((step, i) => (step.ariaCurrent = i === stepOf.get(stage) ? "step" : null));
    if (stage === "queued" && count < needed) bar.value = count / needed;
    else bar.removeAttribute("value");
  };
  steps[0].ariaCurrent = "step";
  return report;
}

/** @param {Voter} voter */
function showResults(voter) {
  const { questions, receipts } = voter.visit;
  const results = questions.flatMap(({ text: wording, result }) => (result ? [{ wording, ...result }] : []));
  const download = receipts !== "" && element("a", {
    id: "download", class: "button", download: "receipts.txt", href: URL.createObjectURL(new Blob([receipts], { type: "text/plain" })),
  }, text("done.download"));
  show("done", text(results.every(({ saved }) => saved) ? "done.title" : "done.titleNotAll"),
    ...results.map(({ wording, option, saved, problem }) => card(wording,
      element("p", {}, text("review.choice", { option })),
      element("p", { class: saved ? "good" : "bad" }, saved ? text("done.saved") : text("done.notSaved", { reason: explain(problem) })))),
    download && element("p", {}, text("done.keep")),
    actions(
      download,
      download && button("check", text("done.check"), () => attempt(() => check(receipts))),
      unanswered(voter.visit).length > 0 && button("more", text("done.more"), () => askChoices(voter, [])),
      leaveButton()));
}

function leaveButton() {
  return button("leave", text("leave"), () => location.reload());
}

function askFile() {
  const file = element("input", { id: "file", type: "file", required: "", "aria-describedby": "problem" });
  const read = async () => check((await file.files?.[0]?.slice(0, maxReceiptsSize + 1).text()) ?? "");
  show("file", text("file.title"),
    element("p", {}, text("file.intro")),
    form(() => attempt(read),
      element("label", { for: "file" }, text("file.label")),
      element("p", {}, file),
      actions(element("button", { id: "check" }, text("file.submit")), leaveButton())));
}

/** @param {string} receipts */
async function check(receipts) {
  show("checking", text("check.title"), element("progress", { "aria-label": text("check.title") }));
  const checks = await referendumClient.verify(receipts).catch((error) => {
    askFile();
    throw error;
  });
  const waiting = checks.some(({ standing }) => standing === "pending" || standing === "unreachable");
  show("checked", text("check.title"),
    ...checks.map(({ question, option, standing, office, seals }) => card(question,
      element("p", {}, text("review.choice", { option })),
      element("p", { class: { counted: "good", pending: "", unreachable: "", uncounted: "bad", broken: "bad" }[standing] },
        text(`check.${standing}`, { office })),
      seals.length > 0 && element("ol", { class: "quiet" }, ...seals.map((seal) => element("li", {}, text("check.seal", seal)))))),
    actions(waiting && button("check", text("check.again"), () => attempt(() => check(receipts))), leaveButton()));
}
