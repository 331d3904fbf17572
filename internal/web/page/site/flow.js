// What a voter's actions lead to. The screens call these, and never each other.

import { admit, booth, go, visitInBooth } from "./booth.js";
import { cast, dismiss, withdraw } from "./casting.js";
import { client } from "./client.js";

/** The problems after which another try can succeed. */
const passing = [undefined, "notOpen"];

/**
 * The questions on which this code may still vote. Only its office can say that it is too late.
 * @param {Visit} visit
 */
export function answerable(visit) {
  return visit.questions.filter(({ hours, used, result }) => (hours === "open" || hours === "unknown") && !used &&
    (!result || (result.state === "notSaved" && passing.includes(result.problem?.key))));
}

/**
 * Finds out where the vote of the booth's code stands, and shows that.
 * @param {"look" | "stop" | "choose"} wish what the voter has just asked for
 */
export async function signIn(wish = "look") {
  const [voter, { code }] = [booth, booth];
  const visit = await (await client()).signIn(code);
  if (voter !== booth || code !== booth.code) return;
  admit(visit);
  if (visit.unfinished) return castAndWait([], wish === "stop" ? "wait.tooLate" : "");
  dismiss(visit.wallet);
  if (visit.notOnRoll) throw { key: "notOnRoll" };
  if (visit.unheard?.key === "otherVote" && !visit.receipts) throw visit.unheard;
  const answered = visit.questions.some(({ result, used }) => result || used);
  const state = answerable(visit).length > 0 && (!answered || wish === "choose") ? "choose" : "done";
  if (wish !== "stop") go(state);
  else go(state, !visit.receipts ? "stopped" : answerable(visit).length > 0 ? "stoppedRest" : "wait.tooLate");
}

/** @param {Choice[]} choices or none, to go on with those that the client has kept */
export function castAndWait(choices, notice = "") {
  const [voter, visit] = [booth, visitInBooth()];
  const casting = (booth.casting = cast(visit.wallet, voter.code, choices, visit));
  casting.onEnd = (ended) => {
    if (voter !== booth) return;
    admit(ended);
    const overruled = casting.asked.some(([referendum, choice]) =>
      ended.questions.some((q) => q.referendum === referendum && q.result && q.result.state !== "notSaved" && q.result.choice !== choice));
    go("done", overruled ? "done.overruled" : casting.outcome === "stopped" ? "done.stoppedElsewhere" : "");
    dismiss(visit.wallet);
  };
  go("wait", notice);
}

/** Withdraws the booth's vote, unless that turns out to be too late. */
export async function stop() {
  if (booth.casting?.progress.binding) return go("wait", "wait.tooLate");
  await withdraw(visitInBooth().wallet, booth.code);
  await signIn("stop");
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
