// RFC 6962 trees.
import { sha256 } from "./crypto.js";
import { must } from "./fault.js";
import { times } from "./lists.js";

/** @param {Buffer | string} entry */
export const leafHash = (entry) => sha256("\x00", entry);

/**
 * Pairing from the left and carrying an odd hash upward gives the RFC's split at a power of two.
 * @param {Buffer[]} hashes
 * @returns {Buffer}
 */
export function rootOfHashes(hashes) {
  if (hashes.length <= 1) return hashes[0] ?? sha256();
  const parent = (/** @type {number} */ i) =>
    2 * i + 1 < hashes.length ? sha256("\x01", hashes[2 * i], hashes[2 * i + 1]) : hashes[2 * i];
  return rootOfHashes(times(Math.ceil(hashes.length / 2), parent));
}

/** @param {(Buffer | string)[]} entries */
export const rootOf = (entries) => rootOfHashes(entries.map(leafHash));

/**
 * Gives the root that a path leads to from a leaf's hash.
 * @param {Buffer} leaf
 * @param {number} index
 * @param {number} size
 * @param {Buffer[]} path
 */
export function rootOfPath(leaf, index, size, path) {
  must(index < size, "a leaf is outside its tree");
  let [hash, used] = [leaf, 0];
  for (let [i, n] = [index, size]; n > 1; [i, n] = [i >> 1, Math.ceil(n / 2)]) {
    if ((i ^ 1) >= n) continue;
    must(used < path.length, "a path is too short");
    hash = i % 2 ? sha256("\x01", path[used++], hash) : sha256("\x01", hash, path[used++]);
  }
  must(used === path.length, "a path is too long");
  return hash;
}
