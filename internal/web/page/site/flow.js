// What a voter's actions lead to. The screens call these, and never each other.

import { admit, booth, go, visitInBooth } from "./booth.js";
import { carryOn, cast, dismiss, restore, withdraw } from "./casting.js";
import { client } from "./client.js";
import { redraw, shown } from "./dom.js";

/** The problems after which another try can succeed. */
const passing = [undefined, "notOpen"];

/**
 * The questions on which this code may still vote. Only its office can say that it is too late.
 * @param {Visit} visit
 */
export function answerable(visit) {
  return visit.questions.filter(({ hours, used, result }) => (hours === "open" || hours === "unknown") && !used &&
    (!result || result.problem?.key === "notRecast" || (result.state === "notSaved" && passing.includes(result.problem?.key))));
}

/**
 * Finds out where the vote of the booth's code stands, and shows that.
 * @param {"look" | "choose" | "stopped" | "tooLate"} wish what the voter has just asked for, or what became of Stop
 */
export async function signIn(wish = "look") {
  const [voter, { code }] = [booth, booth];
  // The wallet is about to replace what the screen knows, so it must first have the screen's receipts.
  if (shown() === "done" && voter.visit?.unkept && voter.visit.receipts) await restore(code, voter.visit);
  if (voter !== booth) return;
  const visit = await (await client()).signIn(code);
  if (voter !== booth || code !== booth.code) return;
  admit(visit);
  if (visit.unfinished) return await wait([], wish === "stopped" || wish === "tooLate" ? "wait.tooLate" : "");
  dismiss(visit.wallet);
  if (visit.notOnRoll) throw { key: "notOnRoll" };
  if (visit.unheard?.key === "otherVote" && !visit.receipts) throw visit.unheard;
  const answered = visit.questions.some(({ result, used }) => result || used);
  const state = answerable(visit).length > 0 && (!answered || wish === "choose") ? "choose" : "done";
  go(state, wish === "stopped" || wish === "tooLate" ? afterStop(visit, wish) : "");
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
  const [voter, { wallet, gathering }] = [booth, visitInBooth()];
  voter.cast = "storing";
  try {
    await cast(wallet, voter.code, choices, gathering);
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
    const overruled = results.some((result, i) => result?.state === "saved" && result.choice !== asked[i][1]);
    go("done", overruled ? "done.overruled" : outcome === "stopped" || results.includes(undefined) ? "done.stoppedElsewhere" : "");
    dismiss(visit.wallet);
  };
  go("wait", notice);
}

/** Withdraws the booth's vote, unless that turns out to be too late. */
export async function stop() {
  const voter = booth;
  if (voter.casting?.progress.binding && voter.casting.progress.stage !== "otherTab") return go("wait", "wait.tooLate");
  const withdrawn = await withdraw(visitInBooth().wallet, voter.code).catch(() => undefined);
  if (voter !== booth) return;
  if (withdrawn === undefined) go("wait", "wait.notStopped");
  else await signIn(withdrawn ? "stopped" : "tooLate");
}

/** How often the office is asked for its next gathering, while it names none. */
const askEveryMs = 5000;

/** Keeps the questions and the review from offering a gathering that has passed. */
export async function watchGathering() {
  const [voter, { visit }] = [booth, booth];
  const choosing = () => voter === booth && voter.visit === visit && voter.cast === undefined && ["choose", "review"].includes(shown());
  if (!visit || !choosing()) return;
  if (visit.gathering > 0 && visit.gathering <= Date.now() + visit.skew) {
    [visit.gathering, voter.askAt] = [0, 0];
    redraw();
  }
  if (voter.askAt === undefined || Date.now() < voter.askAt) return;
  voter.askAt = undefined;
  const next = await (await client()).gathering();
  if (next <= Date.now() + visit.skew) {
    voter.askAt = Date.now() + askEveryMs;
  } else if (choosing()) {
    visit.gathering = next;
    redraw();
  }
}

/**
 * Takes a question off the screen once it has closed. The office is asked first, since it may have been
 * extended. A voter who began before last call may finish until then.
 */
export async function watchHours() {
  const [voter, { visit }] = [booth, booth];
  const offering = () => voter === booth && voter.visit === visit && voter.cast !== "storing" && ["choose", "review"].includes(shown());
  if (!visit || !offering() || Date.now() < (voter.askHoursAt ?? 0)) return;
  const overdue = answerable(visit).filter(({ closes }) => closes <= Date.now() + visit.skew);
  if (overdue.length === 0) return;
  voter.askHoursAt = Infinity;
  const news = await (await client()).enquire().catch(() => undefined);
  voter.askHoursAt = Date.now() + askEveryMs;
  if (!news || news.unheard || !offering()) return;
  const offered = answerable(visit).length;
  visit.skew = news.skew;
  visit.questions = visit.questions.map((question, i) => overdue.includes(question) ? news.questions[i] : question);
  if (answerable(visit).length === 0) go("done");
  else if (answerable(visit).length < offered) go("choose", "choose.closed");
}

/**
 * Follows receipts up to the total.
 * @param {string} receipts
 */
export async function check(receipts) {
  const voter = booth;
  const checks = await (await client()).verify(receipts, voter.code);
  if (voter !== booth) return;
  booth.checked = { receipts, checks };
  go("checked");
}
