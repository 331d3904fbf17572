// When a replaced official signed: "Stamps" in docs/formats.md.
import { NotSeated } from "./board.js";
import { holds, must } from "./fault.js";
import { times } from "./lists.js";
import { leafHash, rootOfPath } from "./merkle.js";
import { readStatement, signedBody } from "./statement.js";
import { decode, hex } from "./wire.js";

/** @typedef {import("./manifest.js").Manifest} Manifest */
/** @typedef {import("./manifest.js").Office} Office */
/** @typedef {{taker: Office, signers: Office, signedBy: Buffer[], unstamped: Buffer, stamp?: Buffer}} Taken A document that an office has taken. */

/** @param {string} text in base64 */
export function decodeStamp(text) {
  const stamp = Buffer.from(text, "base64");
  must(stamp.length > 0 && text.length < 2048 && stamp.toString("base64") === text, "its stamp is empty, too long or not in base64");
  return stamp;
}

/**
 * Gives the number of replacements that a true stamp states.
 * @param {Manifest} m
 * @param {Taken} taken
 */
function statedBy(m, { taker, signers, unstamped, stamp }) {
  must(stamp, "it has no stamp");
  const { statement, index, path } = decode(stamp, (r) => ({ statement: readStatement(r), index: r.u16(), path: times(r.u8(), () => r.take(32)) }));
  must(taker.keepers.includes(statement.office), "its stamp is not a keeper's");
  return decode(signedBody(m, m.offices[statement.office], "stamp", statement), (r) => {
    r.version();
    must(r.u32() === taker.index && r.u32() === signers.index, "its stamp is for another office");
    const [replacements, size, root] = [r.u8(), r.u16(), r.take(32)];
    must(rootOfPath(leafHash(unstamped), index, size, path).equals(root), "its stamp is for another document");
    return replacements;
  });
}

/** @type {(m: Manifest, taken: Taken) => boolean} */
const needsStamp = (m, { taker }) => m.version >= 6 && taker.keepers.length > 0;

/** @type {(m: Manifest, taken: Taken) => void} */
export const checkStamped = (m, taken) => void (needsStamp(m, taken) && statedBy(m, taken));

/**
 * A document that a replaced key has signed needs a stamp from before that replacement.
 * @param {Manifest} m
 * @param {Taken} taken
 */
export function checkSignedInTime(m, taken) {
  const { taker, signers, signedBy } = taken;
  const [keys, signing] = [signers.officials.map(hex), signedBy.map(hex)];
  const first = (m.boards.get(signers)?.successions ?? []).findIndex(({ seat, key }) => {
    const old = keys[seat];
    keys[seat] = key;
    return signing.includes(old);
  });
  if (first < 0 || !needsStamp(m, taken) || holds(() => statedBy(m, taken) <= first)) return;
  throw new NotSeated(`it is signed by a replaced official of ${signers.id}, and no keeper of ${taker.id} stamped it before that replacement`);
}
