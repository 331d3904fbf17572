// The rolls: docs/manifest.md. One may have 2^25 keys, so they stay in the file's bytes.
import { must } from "./fault.js";
import { times } from "./lists.js";
import { rootOf, rootOfHashes } from "./merkle.js";
import { decode } from "./wire.js";

/** @typedef {{ get(key: string): number | undefined, onPaper(index: number): boolean }} Roll It gives the roll index of each key, by its hex. */

const keyBytes = 32;
const paperMark = Buffer.from("votes on paper: ");
// A power of two, so that the root of so many keys is a node of the whole tree.
const keysAtOnce = 2 ** 12;

/**
 * @param {import("./manifest.js").Office} office
 * @param {Buffer} file
 * @returns {Roll}
 */
export function parseRoll(office, file) {
  const size = office.electorate + office.reserve;
  const keys = decode(file, (r) => {
    const version = r.version("referendum roll\n", 2);
    must((version === 2) === office.reserve > 0, "its version does not fit the office's reserve");
    must(r.u32() === office.electorate && (version === 2 ? r.u32() : 0) === office.reserve, "it is not the manifest's roll");
    return r.take(size * keyBytes);
  });
  const at = (/** @type {number} */ index) => keys.subarray(index * keyBytes, (index + 1) * keyBytes);
  const node = (/** @type {number} */ n) => rootOf(times(Math.min(keysAtOnce, size - n * keysAtOnce), (i) => at(n * keysAtOnce + i)));
  must(office.roll?.root.equals(rootOfHashes(times(Math.ceil(size / keysAtOnce), node))), "it is not the manifest's roll");

  /** @type {(key: Buffer, low: number, high: number) => number | undefined} */
  const search = (key, low, high) => {
    if (low === high) return undefined;
    const middle = (low + high) >>> 1;
    const order = key.compare(at(middle));
    if (order === 0) return middle;
    return order < 0 ? search(key, low, middle) : search(key, middle + 1, high);
  };
  for (let i = 1; i < size; i++) must(i === office.electorate || at(i - 1).compare(at(i)) < 0, "its keys do not rise strictly");
  for (let i = office.electorate; i < size; i++) must(search(at(i), 0, office.electorate) === undefined, "a voter's key is in the reserve too");
  const onPaper = (/** @type {number} */ index) => paperMark.compare(keys, index * keyBytes, index * keyBytes + paperMark.length) === 0;
  let paper = 0;
  for (let i = 0; i < office.electorate; i++) paper += Number(onPaper(i));
  must(paper === office.paper, "it has not as many paper keys as the manifest says");
  return {
    onPaper,
    get(hex) {
      const key = Buffer.from(hex, "hex");
      return search(key, 0, office.electorate) ?? search(key, office.electorate, size);
    },
  };
}
