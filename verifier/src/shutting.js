// Whether a town closed as the rule says: "The evening" in docs/formats.md.
import { must } from "./fault.js";

/** @typedef {{cause: string, from: number, to: number}} Interruption Its times are Unix milliseconds. */
/** @typedef {{closed?: number, lastVoter?: number, interruptions: Interruption[]}} Evening */

// The rule's times count from last call. They are whole nanoseconds, since one of them is a sixth of another.
const ms = 1e6;
const [hearing, doubt, slowLine, longestSearch] = [5000 * ms, 100_000 * ms, 4800 * ms, 30_000 * ms];
const farthest = 100 * 24 * 3600 * 1000;

/**
 * Reads the lines in which a town tells of its close.
 * @param {import("./text.js").Lines} lines
 * @param {import("./manifest.js").Manifest} m
 * @returns {Evening}
 */
export function takeEvening(lines, m) {
  if (!lines.peek().startsWith("closed ")) return { interruptions: [] };
  const closed = lines.takeTime("closed").time;
  const lastVoter = m.version >= 6 && lines.peek().startsWith("last-voter ") ? lines.takeTime("last-voter").time : undefined;
  must(lastVoter === undefined || lastVoter >= 0, "the time of its last voter is out of range");
  /** @type {Interruption[]} */
  const interruptions = [];
  while (m.version >= 6 && lines.peek().startsWith("interrupted ")) {
    const [, cause, ...texts] = lines.take("interrupted (down|full|cut-off|reported) (\\d{4}-\\S+) (\\d{4}-\\S+)", "an interruption");
    const [from, to] = texts.map(Date.parse);
    must(new Date(from).toJSON() === texts[0] && new Date(to).toJSON() === texts[1], "the time of an interruption does not exist");
    must((interruptions.at(-1)?.from ?? 0) <= from && from <= to, "its interruptions are out of order, or end before they begin");
    must(interruptions.push({ cause, from, to }) <= 32, "it has too many interruptions");
  }
  return { closed, lastVoter, interruptions };
}

/**
 * Gives how long a device on an ordinary line needs to get through, once it has searched in vain for so long.
 * @param {import("./manifest.js").Office} office
 * @param {number} search
 */
function wayBack({ replicas, doors, electorate }, search) {
  const large = electorate >= 200_000 || doors.length > 0;
  const clamp = (/** @type {number} */ time, /** @type {number} */ least, /** @type {number} */ most) => Math.min(Math.max(time, least * ms), most * ms);
  const pause = clamp(2 * search, large && search >= 2750 * ms ? 16_000 : 100, large ? 30_000 : 15_000);
  const dead = Math.floor(replicas.length / 2) + Math.min(doors.length, 2);
  return pause + dead * clamp(Math.floor((search + pause) / 6), 750, 3000) + 1200 * ms;
}

/**
 * Gives when the doors shut, and when the last interruption that counts has had its way back.
 * @param {import("./manifest.js").Office} office
 * @param {number} closes
 * @param {Interruption[]} interruptions Their times count from last call, as `closes` does.
 */
export function judge(office, closes, interruptions) {
  let [madeUp, sure, search, back] = [Math.min(hearing, closes), -Infinity, 0, -Infinity];
  let [allHeard, limit] = [false, doubt];
  const isKnown = (/** @type {string} */ cause) => cause === "down" || cause === "full";
  for (const [at, { cause, from, to }] of interruptions.entries()) {
    if (from > Math.max(closes, madeUp) && !interruptions.slice(at).some((later) => later.cause === "full")) break;
    allHeard ||= from >= madeUp;
    const meetsTrouble = interruptions.slice(at).some((later) => isKnown(later.cause) && later.from < to + wayBack(office, to - from));
    if ((cause === "reported" && allHeard) || (cause === "cut-off" && from >= madeUp && !meetsTrouble)) continue;
    if (from >= back) search = from;
    const late = isKnown(cause) && to > 0;
    if (late) search = Math.min(search, 0);
    const over = to + wayBack(office, to - search);
    const slow = late ? over + slowLine : Math.min(over + slowLine, to + wayBack(office, longestSearch));
    [back, madeUp] = [Math.max(back, over), Math.max(madeUp, slow)];
    if (cause === "reported") continue;
    sure = Math.max(sure, slow);
    if (slow > 0 && from < limit) limit = Math.max(limit, Math.min(closes + doubt, 720_000 * ms), to + wayBack(office, to - from) + slowLine + doubt);
  }
  return { shuts: Math.max(sure, Math.min(madeUp, limit), closes), madeUp };
}

/**
 * Holds the time of a town's close against the interruptions that its seal lists.
 * @param {import("./manifest.js").Manifest} m
 * @param {import("./seal.js").Seal} seal
 * @param {{closes: number, countEntitled(): number}} orders
 */
export function checkShutting(m, seal, orders) {
  const { closed, lastVoter = 0, interruptions } = seal.evening;
  if (m.version < 6 || closed === undefined) return;
  const since = (/** @type {number} */ time) => Math.min(Math.max(time - orders.closes + m.lastCall, -farthest), farthest) * ms;
  const list = interruptions.map(({ cause, from, to }) => ({ cause, from: since(from), to: since(to) }));
  const { shuts, madeUp } = judge(seal.office, m.lastCall * ms, list);
  const closedBy = closed + 1000; // the seal has that time to the second
  must(lastVoter < closedBy && interruptions.every(({ to }) => to < closedBy), "it tells of a voter or an interruption after its close");
  must(since(closedBy) > Math.min(shuts, (m.lastCall + m.overtime) * ms), "it closed before the rule let it");
  const absent = orders.countEntitled() - seal.tokens - seal.notServed;
  must(since(closedBy) > madeUp || absent <= 0 || seal.uncounted + seal.cutShort > 0, "it closed before voters could be back from an interruption, and does not say so");
}
