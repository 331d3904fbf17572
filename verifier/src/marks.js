// What a seal says of voters who may have been kept out: "Marks" in docs/formats.md.
import { must } from "./fault.js";
import { addedOf } from "./seal.js";

/**
 * No entry shows that an office had cause for a mark, but its log gives the mark's number.
 * @param {import("./seal.js").Seal} seal
 * @param {{countEntitled(): number}} orders
 * @param {boolean} withdrawn
 */
export function checkMarks(seal, orders, withdrawn) {
  if (!withdrawn && seal.uncounted + seal.weighed === 0) return;
  const inLog = seal.tokens + seal.notServed;
  const absent = orders.countEntitled() - inLog;
  const withCancelled = seal.electorate(seal.office) + addedOf(seal) - seal.paper - inLog; // as up to 0.9.0
  const coversAll = seal.uncounted === absent || seal.uncounted === withCancelled;
  must(!withdrawn || coversAll, "the vote was withdrawn, but not all who have not voted are uncounted");
  must(seal.weighed > 0 ? seal.nonVoters === absent : coversAll, "its mark is not of all its non-voters");
}
