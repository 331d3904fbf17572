// Looks for proof against a seal among what else its office has signed: `signed` in docs/api.md.
import { holds, must } from "./fault.js";
import { lanesOf } from "./manifest.js";
import { parseClosing } from "./opening.js";
import { lanesIn } from "./roster.js";
import { parseSeal } from "./seal.js";
import { signedBody } from "./statement.js";
import { decode, hex } from "./wire.js";

/**
 * One replica makes the list, so an item that no majority signed proves nothing either way.
 * @param {import("./manifest.js").Manifest} m
 * @param {import("./manifest.js").Referendum} referendum
 * @param {import("./seal.js").Seal} seal
 * @param {import("./statement.js").Statement} statement
 * @param {Set<string>} [runs] Those of a municipal office's sealed log.
 */
export function checkSigned(m, referendum, seal, statement, runs) {
  const { office } = seal;
  must(!holds(() => parseSeal(m, referendum, office, statement).hash !== seal.hash), `${office.id} signed two different seals`);
  if (!runs) return;
  must(!holds(() => hex(parseClosing(m, referendum, office, statement).hash) !== seal.closing), `${office.id} signed two different closings`);
  const lacked = holds(() => {
    const { run, lanes } = decode(signedBody(m, office, "receipt", statement), readReceipts);
    return lanes.includes(lanesOf(m, office).indexOf(referendum)) && !runs.has(run);
  });
  must(!lacked, `${office.id} gave receipts for a run that its sealed log lacks`);
  const promised = () => decode(signedBody(m, office, "docket", statement), readDocket).get(referendum.index) ?? 0;
  must(!holds(() => promised() > seal.lodged + seal.spoilt), `${office.id} gave receipts for more lodgements than its sealed log has`);
}

/** @param {import("./wire.js").Reader} r The body of a docket. It gives the least size of each pool, by referendum. */
function readDocket(r) {
  r.version();
  r.take(4 + 32);
  return new Map(r.list(() => /** @type {const} */ ([r.u32(), r.u32()])));
}

/** @param {import("./wire.js").Reader} r The body of a run's receipts. What follows its lanes has no bearing on a seal. */
function readReceipts(r) {
  must(r.version("", 3) >= 2, "it names no run");
  r.take(4 + 32);
  return { run: hex(r.take(32)), lanes: lanesIn(r.u32()), rest: r.take(r.left()) };
}
