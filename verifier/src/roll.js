// The rolls: docs/manifest.md. One may have 2^25 keys, so they stay in the file's bytes.
import { must } from "./fault.js";
import { times } from "./lists.js";
import { rootOf, rootOfHashes } from "./merkle.js";
import { decode } from "./wire.js";

/** @typedef {{ get(key: string): number | undefined, onPaper(index: number): boolean, at(index: number): Buffer }} Roll It gives the roll index of each key, by its hex. */

const keyBytes = 32;
const paperMark = Buffer.from("votes on paper: ");
// A power of two, so that the root of so many keys is a node of the whole tree.
const keysAtOnce = 2 ** 12;

/** @param {import("./manifest.js").Office} office */
function versionOf({ sections, reserve, testCodes }) {
  if (testCodes > 0) return 8;
  if (sections.length > 1) return 5;
  return reserve > 0 ? 2 : 1;
}

/**
 * @param {import("./manifest.js").Office} office
 * @param {Buffer} file
 * @returns {Roll}
 */
export function parseRoll(office, file) {
  const { sections } = office;
  const size = office.electorate + office.reserve + office.testCodes;
  const keys = decode(file, (r) => {
    const version = r.version("referendum roll\n", 8);
    must(version === versionOf(office), "its version does not fit the office's reserve and sections");
    must(version < 8 || r.u32() === office.testCodes, "it is not the manifest's roll");
    must(version < 5 || r.u32() === sections.length, "it is not the manifest's roll");
    for (const { voters, reserve } of sections) must(r.u32() === voters && (version > 1 ? r.u32() : 0) === reserve, "it is not the manifest's roll");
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
  const onPaper = (/** @type {number} */ index) => paperMark.compare(keys, index * keyBytes, index * keyBytes + paperMark.length) === 0;
  /** @type {[number, number][]} The sorted stretches that have been checked. */
  const stretches = [];
  const find = (/** @type {Buffer} */ key) => stretches.map(([low, high]) => search(key, low, high)).find((index) => index !== undefined);
  for (const length of [...sections.map(({ voters }) => voters), ...sections.map(({ reserve }) => reserve), office.testCodes]) {
    const start = stretches.at(-1)?.[1] ?? 0;
    for (let i = start; i < start + length; i++) {
      must(i === start || at(i - 1).compare(at(i)) < 0, "its keys do not rise strictly");
      must(find(at(i)) === undefined, "a voter's key is in the reserve too, or in two sections");
    }
    stretches.push([start, start + length]);
  }
  for (const [n, section] of sections.entries()) {
    let paper = 0;
    for (let i = stretches[n][0]; i < stretches[n][1]; i++) paper += Number(onPaper(i));
    must(paper === section.paper, "it has not as many paper keys as the manifest says");
  }
  return { at, onPaper, get: (hex) => find(Buffer.from(hex, "hex")) };
}
