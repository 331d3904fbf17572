// Tokens of both kinds, with the secrets that a voter holds.
import { digest } from "../src/crypto.js";
import { times } from "../src/lists.js";
import { u32, u8 } from "../src/wire.js";
import { cat } from "./federation.js";

/** @typedef {{key: Buffer, seed: Buffer, sign: (unsigned: Buffer) => Buffer}} Token It signs a ballot's first 71 bytes. */

/**
 * @param {Buffer} manifestHash
 * @param {{key: Buffer, seed: Buffer, sign: (message: Buffer) => Buffer}} pair
 * @returns {Token}
 */
export const ed25519Token = (manifestHash, pair) => ({ ...pair, sign: (unsigned) => pair.sign(digest(manifestHash, "ballot", unsigned)) });

/**
 * @param {Buffer} manifestHash
 * @param {Buffer} run
 * @param {number} referendum
 * @param {number} options
 * @param {Buffer} seed
 */
export function ladder(manifestHash, run, referendum, options, seed) {
  const scope = digest(manifestHash, "token", run, u32(referendum));
  /** @type {(chain: number, height: number, below: Buffer) => Buffer} Anybody can take this step. */
  const step = (chain, height, below) => digest(scope, "ladder rung", u8(chain), u8(height), below);
  /** @type {(chain: number, height: number) => Buffer} Beneath the foot it gives the foot, for a choice that is no option. */
  const rung = (chain, height) =>
    height > 0 ? step(chain, height, rung(chain, height - 1)) : digest(scope, "ladder foot", u8(chain), seed);
  const key = digest(scope, "ladder top", ...times(2, (chain) => rung(chain, options - 1)));
  const sign = (/** @type {Buffer} */ unsigned) => cat(rung(0, unsigned[70]), rung(1, options - 1 - unsigned[70]));
  return { key, seed, sign, step };
}

/**
 * @param {Buffer} run
 * @param {number} referendum
 * @param {Omit<Token, "seed">} token
 * @param {number} choice
 */
export function ballotOf(run, referendum, token, choice) {
  const unsigned = cat(u8(1), u8(2), run, u32(referendum), token.key, u8(choice));
  return cat(unsigned, token.sign(unsigned));
}
