// Tokens of both kinds, with the secrets that a voter holds.
import { digest } from "../src/crypto.js";
import { times } from "../src/lists.js";
import { u32, u8 } from "../src/wire.js";
import { cat } from "./wire.js";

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
 * @param {Buffer} seed
 */
export function menu(manifestHash, run, referendum, seed) {
  const scope = digest(manifestHash, "token", run, u32(referendum));
  /** @type {(purpose: string, n: number, ...data: Buffer[]) => Buffer} */
  const h = (purpose, n, ...data) => digest(scope, purpose, u8(n), ...data).subarray(0, 16);
  const secret = (/** @type {number} */ i) => h("option secret", i, seed);
  /** @type {(n: number) => Buffer} */
  const node = (n) => (n >= 8 ? h("option node", n, secret(n - 8)) : h("option node", n, node(2 * n), node(2 * n + 1)));
  const sign = (/** @type {Buffer} */ unsigned) => cat(secret(unsigned[70]), ...times(3, (up) => node(((8 + unsigned[70]) >> up) ^ 1)));
  return { key: digest(scope, "option root", node(2), node(3)), seed, sign, secret, node };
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
