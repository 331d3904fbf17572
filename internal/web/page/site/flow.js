// What a voter's actions lead to. The screens call these, and never each other.

import { admit, booth, go, visitInBooth } from "./booth.js";
import { carryOn, cast, collect, dismiss, forget, restore, withdraw } from "./casting.js";
import { client, loadCheckScreens, wholeClient } from "./client.js";
import { redraw, shown } from "./dom.js";

/** The problems after which another try can succeed. */
const passing = [undefined, "notOpen"];

/** The problems of a ballot that has left the device, and of which the office has nothing. */
const recastable = ["notRecast", "noLongerHeld"];

/**
 * The questions on which this code may still vote. Only its office can say that it is too late,
 * since after last call it still serves a voter who began in time, on any device.
 * @param {Visit} visit
 */
export function answerable(visit) {
  return visit.questions.filter(({ hours, used, held, barred, result }) => hours !== "early" && hours !== "closed" && !used && !held && !barred &&
    (!result || recastable.includes(result.problem?.key ?? "") || (result.state === "notSaved" && passing.includes(result.problem?.key))));
}

/**
 * Reports whether the voter has a question left whose last call has not passed.
 * @param {Visit} visit
 */
export function mayBegin(visit) {
  return answerable(visit).some(({ hours }) => hours !== "late");
}

let presses = 0;

/**
 * Returns a test of whether the voter has neither pressed anything since now, nor gone to another screen.
 * @param {string} [next] a screen that may come by itself meanwhile
 */
function unmoved(next) {
  const [press, screen] = [presses, shown()];
  return () => press === presses && [screen, next].includes(shown());
}

/**
 * Notes a press, which overtakes all that still await their answers, and returns its own test.
 * @param {string} [next]
 */
function lastPress(next) {
  presses++;
  return unmoved(next);
}

/**
 * Finds out where the vote of the booth's code stands, and shows that.
 * @param {"look" | "choose" | "stopped" | "tooLate"} wish what the voter has just asked for, or what became of Stop
 * @param {() => boolean} wanted whether the answer may still replace the screen, and end the vote that is under way
 */
export async function signIn(wish = "look", wanted = lastPress()) {
  const [voter, { code }] = [booth, booth];
  // The wallet is about to replace what the screen knows, so it must first have the screen's receipts.
  if (shown() === "done" && voter.visit?.unkept && voter.visit.receipts) await restore(code, voter.visit);
  if (voter !== booth) return;
  let visit = await (await client()).signIn(code);
  if (holds(visit) && !visit.unheard) {
    const heard = await collect(visit.wallet, code).catch(() => false);
    const news = voter === booth ? await (await client()).signIn(code) : visit;
    visit = heard ? news : doubted(news, news.unheard ? visit : news);
  }
  if (voter !== booth || code !== booth.code || !wanted()) return;
  admit(visit);
  if (visit.unfinished) return await wait([], wish === "stopped" || wish === "tooLate" ? "wait.tooLate" : "");
  dismiss(visit.wallet);
  if (visit.notOnRoll) throw { key: "notOnRoll" };
  if (visit.unheard?.key === "otherVote" && !visit.receipts) throw visit.unheard;
  const answered = visit.questions.some(({ result, used, held }) => result || used || held);
  const offered = wish === "choose" ? answerable(visit).length > 0 : !answered && mayBegin(visit);
  go(offered ? "choose" : "done", wish === "stopped" || wish === "tooLate" ? afterStop(visit, wish) : "");
  void forgetSeen();
  if (visit.alone) void second(visit);
}

/**
 * One replica's word is enough to show the questions. They go again if a majority knows of a ballot, a cancellation or a withdrawal.
 * @param {Visit} visit
 */
async function second(visit) {
  const news = await (await client()).second().catch(() => undefined);
  if (booth.visit !== visit || booth.cast || !["choose", "review", "done"].includes(shown())) return;
  if (!news?.questions.some(({ used, held, barred }) => used || held || barred)) return;
  admit(news);
  go("done");
}

/**
 * Reports whether a vote has ended with a ballot that its office only holds.
 * @param {Visit} visit
 */
function holds({ questions, unfinished }) {
  return !unfinished && questions.some(({ result }) => result?.state === "held");
}

/**
 * Calls no ballot held that the office has denied, although it has given no final answer.
 * @param {Visit} visit
 * @param {Visit} heard the last for which it could be asked
 * @returns {Visit}
 */
function doubted(visit, heard) {
  const denied = heard.questions.map(({ held, used }) => !held && !used);
  return { ...visit, questions: visit.questions.map((q, i) => q.result?.state === "held" && denied[i] ? { ...q, result: { ...q.result, state: "notKnown" } } : q) };
}

/**
 * @param {Visit} visit
 * @param {"stopped" | "tooLate"} stop
 */
function afterStop({ questions, receipts }, stop) {
  const mayCount = questions.some(({ result }) => result?.state === "notKnown");
  if (stop === "tooLate" && (receipts || mayCount)) return "wait.tooLate";
  return mayCount ? "stoppedSent" : receipts ? "stoppedRest" : "stopped";
}

/** @param {Choice[]} choices */
export async function castAndWait(choices) {
  const [voter, { wallet }] = [booth, visitInBooth()];
  lastPress();
  voter.cast = "storing";
  try {
    await cast(wallet, voter.code, choices);
  } catch (error) {
    voter.cast = "failed";
    if (voter === booth) redraw();
    throw error;
  }
  await wait(choices, "", voter);
  voter.cast = undefined;
}

/** @param {Choice[]} asked what the voter has just cast, if anything */
async function wait(asked, notice = "", voter = booth) {
  const visit = /** @type {Visit} */ (voter.visit);
  const casting = await carryOn(visit.wallet, voter.code, visit);
  if (voter !== booth) return;
  booth.casting = casting;
  casting.onEnd = (ended, outcome) => {
    if (voter !== booth) return;
    admit(ended);
    const results = asked.map(([referendum]) => ended.questions.find((q) => q.referendum === referendum)?.result);
    const other = results.find((result, i) => result?.state === "saved" && result.choice !== asked[i][1]);
    const overruled = other && (other.choice === undefined ? "done.earlier" : "done.overruled"); // a choice that is forgotten may be the same
    go("done", overruled ?? (outcome === "stopped" || results.includes(undefined) ? "done.stoppedElsewhere" : ""));
    dismiss(visit.wallet);
    void forgetSeen();
  };
  go("wait", notice);
}

/** Withdraws the booth's vote, unless that turns out to be too late. */
export async function stop() {
  const [voter, wanted] = [booth, lastPress("done")];
  if (voter.casting?.progress.binding && voter.casting.progress.stage !== "otherTab") return go("wait", "wait.tooLate");
  const withdrawn = await withdraw(visitInBooth().wallet, voter.code).catch(() => undefined);
  if (voter !== booth || !wanted()) return;
  if (withdrawn === undefined) go("wait", "wait.notStopped");
  else await signIn(withdrawn ? "stopped" : "tooLate", wanted);
}

/**
 * Has the wallet forget the answers that are in view. To wait until the voter leaves would be too late, since a tab
 * that is closed writes nothing. An answer that came while nobody looked stays until its voter has seen it, and its card says so.
 */
export async function forgetSeen() {
  const [voter, { visit, code }] = [booth, booth];
  if (!visit || voter.forgotten === visit || visit.unkept || !visit.receipts || shown() !== "done" || document.hidden) return;
  voter.forgotten = visit;
  const seen = visit.questions.filter(({ result }) => result && result.state !== "notKnown").map(({ referendum }) => referendum);
  await forget(visit.wallet, code, seen).catch(() => (voter.forgotten = undefined)); // which has it tried again
}

/** How long the office is left in peace after it was asked whether a screen is still true. */
const askEveryMs = 5000;

/**
 * Returns how the booth's vote stands now, or nothing if it is too soon to ask the office again, or that is silent.
 * @param {typeof booth} voter
 */
async function askAgain(voter) {
  if (Date.now() < (voter.askAt ?? 0)) return undefined;
  voter.askAt = Infinity;
  const news = await (await client()).enquire(voter.code).catch(() => undefined);
  voter.askAt = Date.now() + askEveryMs;
  return news?.unheard ? undefined : news;
}

/** Turns "held" into its final answer while the voter is still looking. */
export async function watchHeld() {
  const [voter, { visit }] = [booth, booth];
  const showing = () => voter === booth && voter.visit === visit && shown() === "done";
  if (!visit || !showing() || !holds(visit) || visit.unkept) return;
  voter.askAt ??= Date.now() + askEveryMs;
  const news = await askAgain(voter);
  const settled = news?.questions.some(({ held, hours }, i) => visit.questions[i].result?.state === "held" && (!held || hours === "closed"));
  if (settled && showing()) await signIn("look", showing).catch(() => {}); // the screen stays, and the office is asked again
}

/**
 * Takes a question off the screen once it has closed. The office is asked first, since it may have been
 * extended. A voter who began before last call may finish until then.
 */
export async function watchHours() {
  const [voter, { visit }] = [booth, booth];
  const offering = () => voter === booth && voter.visit === visit && voter.cast !== "storing" && ["choose", "review"].includes(shown());
  if (!visit || !offering()) return;
  const overdue = answerable(visit).filter(({ closes }) => closes <= Date.now() + visit.skew);
  if (overdue.length === 0) return;
  const news = await askAgain(voter);
  if (!news || !offering()) return;
  const offered = answerable(visit).length;
  visit.skew = news.skew;
  visit.questions = visit.questions.map((question, i) => overdue.includes(question) ? news.questions[i] : question);
  if (answerable(visit).length === 0) go("done");
  else if (answerable(visit).length < offered) go("choose", "choose.closed");
}

/** @param {"file" | "second"} screen */
export async function openCheck(screen) {
  const [voter, wanted] = [booth, lastPress()];
  await loadCheckScreens();
  if (voter === booth && wanted()) go(screen);
}

/** Finds out what another device has cast with the booth's code. */
export async function checkChoices() {
  const [voter, wanted] = [booth, lastPress()];
  const found = await (await wholeClient()).checkChoices(voter.code, voter.checkCode ?? "");
  if (voter !== booth || !wanted()) return;
  [booth.found, booth.unmatched] = [found, undefined];
  go("found");
}

/**
 * Follows receipts up to the total.
 * @param {string} receipts
 */
export async function check(receipts) {
  const [voter, wanted] = [booth, unmoved()]; // it overtakes no Stop, since it changes nothing
  const [whole] = await Promise.all([wholeClient(), loadCheckScreens()]);
  const checks = await whole.verify(receipts, voter.code);
  if (voter !== booth || !wanted()) return;
  booth.checked = { receipts, checks };
  go("checked");
}
