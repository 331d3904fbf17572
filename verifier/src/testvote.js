// The test before a vote: "The test" in docs/manifest.md.
import { digest } from "./crypto.js";
import { must } from "./fault.js";
import { challenge, combine, G } from "./group.js";
import { contextOf } from "./key.js";
import { times } from "./lists.js";
import { u16, u32, u8 } from "./wire.js";

/** @typedef {import("./manifest.js").Referendum} Referendum */

export const testId = "test";
const question = "This is a test. Its ballots count in no vote.";

/**
 * Takes an office's test codes off the end of its list of cohorts, and gives their number.
 * @param {import("./classes.js").Cohort[]} cohorts
 */
export function takeTestCodes(cohorts) {
  const last = cohorts.at(-1);
  if (last?.place !== 0xff || last.class !== 0xff) return 0;
  must(last.voters > 0 && last.reserve + last.paper === 0, "the number of its test codes is malformed");
  cohorts.pop();
  return last.voters;
}

/**
 * @param {Referendum[]} referenda
 * @param {import("./manifest.js").Office} top
 * @param {{first: number}[]} groups
 * @param {number} overtime
 * @param {Buffer} lastRecord That of the last referendum.
 * @param {number} version
 */
export function checkTest(referenda, top, groups, overtime, lastRecord, version) {
  const test = referenda.find(({ isTest }) => isTest);
  must(top.testCodes > 0 === (test !== undefined), "it has a test without test codes, or such codes without a test");
  if (!test) return;
  must(test.index > 0 && test === referenda.at(-1) && groups.every(({ first }) => first + 3 <= test.index), "the test does not follow all questions");
  must(lastRecord.equals(usualRecord(top.index, test, version)), "the test has not the usual form");
  must(referenda.every(({ isTest, opens }) => isTest || test.closes + overtime <= opens), "the test is not over when a question opens");
}

/**
 * @param {number} top
 * @param {Referendum} test Only its times are free.
 * @param {number} version
 */
function usualRecord(top, { opens, closes }, version) {
  const text = (/** @type {string} */ words) => [u32(words.length), Buffer.from(words)];
  const time = (/** @type {number} */ n) => [u32(Math.floor(n / 2 ** 32)), u32(n % 2 ** 32)];
  const [empty, noShare] = [u32(0), Buffer.alloc(9)];
  const simpleMajority = [u8(0), empty, u32(1), u32(2), u8(1), noShare, noShare, empty];
  const noDeadlines = version >= 7 ? [u8(0), ...time(0)] : [];
  const terms = [...time(0), empty, empty, empty, ...text(testId), ...noDeadlines, empty, empty];
  return Buffer.concat([...text(testId), ...text(question), u16(top), u32(2), ...text("A"), ...text("B"), ...time(opens), ...time(closes), ...simpleMajority, ...terms]);
}

/**
 * Both parts of the test's key, which come from the manifest's hash and from no secret.
 * @param {{hash: Buffer}} m
 * @param {Buffer} scope
 * @param {number} choices
 * @returns {import("./key.js").Part[]}
 */
export function testParts(m, scope, choices) {
  return [0, 1].map((side) => {
    const context = contextOf(scope, side, choices);
    const seed = digest(context, "key seed", m.hash);
    return { context, side, points: times(choices, (j) => combine([[challenge(seed, "key secret", u8(j)), G]])) };
  });
}

/** @param {Buffer[]} keys Those of some test codes. It gives how many of them are to choose each option. */
export function expectedCounts(keys) {
  const second = keys.filter((key) => key[0] % 3 === 2).length;
  return [keys.length - second, second];
}
