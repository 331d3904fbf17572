// A ballot and its signature: "Ballot" in docs/formats.md.
import { digest, signed } from "./crypto.js";
import { u32, u8 } from "./wire.js";

/** @typedef {ReturnType<typeof readBallot>} Ballot */

/** @param {import("./wire.js").Reader} r It has read the entry's version and kind. */
export function readBallot(r) {
  const [run, referendum, token, choice] = [r.take(32), r.u32(), r.take(32), r.u8()];
  return { run, referendum, token, choice, unsigned: r.since(0), signature: r.take(64) };
}

/**
 * The manifest alone says what kind of key a token is. A ballot does not show it.
 * @param {{version: number, hash: Buffer}} m
 * @param {number} options How many the ballot's referendum has.
 * @param {Ballot} ballot
 */
export function signedByToken(m, options, { run, referendum, token, choice, unsigned, signature }) {
  if (choice >= options) return false;
  if (m.version === 1) return signed(token, digest(m.hash, "ballot", unsigned), signature);

  const scope = digest(m.hash, "token", run, u32(referendum));
  const last = options - 1;
  const tops = [choice, last - choice].map((height, chain) => {
    let rung = signature.subarray(32 * chain, 32 * (chain + 1));
    while (height < last) rung = digest(scope, "ladder rung", u8(chain), u8(++height), rung);
    return rung;
  });
  return digest(scope, "ladder top", ...tops).equals(token);
}
