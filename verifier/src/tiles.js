// A sealed log as C2SP tiles: "Tiles and checkpoint" in docs/formats.md.
import { sha256, signed } from "./crypto.js";
import { atEntry, must } from "./fault.js";
import { distinct, times } from "./lists.js";
import { leafHash, rootOfHashes } from "./merkle.js";
import { keysOf, majority } from "./statement.js";
import { decode, fromBase64, hex, linesOf } from "./wire.js";

/** @typedef {import("./archive.js").Folder} Folder */
/** @typedef {import("./manifest.js").Manifest} Manifest */
/** @typedef {import("./manifest.js").Referendum} Referendum */
/** @typedef {import("./seal.js").Seal} Seal */

const fullWidth = 256;

/**
 * The tiles of a level that has this many items.
 * @param {number | "entries"} level
 * @param {number} items
 */
export function* tilesOf(level, items) {
  for (let first = 0; first < items; first += fullWidth) {
    const width = Math.min(fullWidth, items - first);
    const digits = String(first / fullWidth);
    const name = digits.padStart(3 * Math.ceil(digits.length / 3), "0").replace(/\d{3}(?=\d)/g, "x$&/");
    yield { first, width, path: `tile/${level}/${name}${width < fullWidth ? `.p/${width}` : ""}` };
  }
}

/**
 * What each hash tile over these leaves must hold.
 * @param {Buffer[]} hashes
 * @returns {Generator<{path: string, content: Buffer}>}
 */
export function* hashTiles(hashes, level = 0) {
  const above = [];
  for (const { first, width, path } of tilesOf(level, hashes.length)) {
    const tile = hashes.slice(first, first + width);
    yield { path, content: Buffer.concat(tile) };
    if (width === fullWidth) above.push(rootOfHashes(tile));
  }
  if (above.length > 0) yield* hashTiles(above, level + 1);
}

/**
 * Gives the entries that the seal's root covers, and checks the hash tiles against them.
 * @param {Folder} log
 * @param {Seal} seal
 */
export function readEntries(log, seal) {
  const entries = [];
  for (const { width, path } of tilesOf("entries", seal.size)) {
    entries.push(...log.parse(path, (file) => decode(file, (r) => times(width, () => r.take(r.u16())))));
  }
  const leaves = entries.map(leafHash);
  const sealed = hex(rootOfHashes(leaves)) === seal.root;
  if (!sealed) findAlteredEntry(log, leaves);
  must(sealed, "the entries do not lead to the seal's root");
  for (const { path, content } of hashTiles(leaves)) {
    log.parse(path, (file) => must(file.equals(content), "it is not of the sealed tree"));
  }
  return entries;
}

/**
 * Names the first entry that differs from its hash in the lowest tiles.
 * @param {Folder} log
 * @param {Buffer[]} leaves
 */
function findAlteredEntry(log, leaves) {
  for (const { first, width, path } of tilesOf(0, leaves.length)) {
    if (!log.has(path)) continue;
    const tile = log.parse(path, (file) => file);
    for (let i = 0; i < width; i++) {
      atEntry(first + i, () => must(tile.subarray(32 * i, 32 * i + 32).equals(leaves[first + i]), "it is not the sealed entry"));
    }
  }
}

/**
 * @param {string} origin
 * @param {Buffer} key
 */
export const keyId = (origin, key) => sha256(origin, "\n\x01", key).subarray(0, 4);

/**
 * @param {Manifest} m
 * @param {Referendum} referendum
 * @param {Seal} seal
 * @param {Buffer} file
 */
export function checkCheckpoint(m, referendum, { office, size, root }, file) {
  const origin = `referendum/${hex(m.hash)}/${office.id}/${referendum.id}`;
  const text = Buffer.from(`${origin}\n${size}\n${Buffer.from(root, "hex").toString("base64")}\n`);
  must(file.subarray(0, text.length).equals(text), "it is not of the sealed tree");
  const [empty, ...lines] = linesOf(file.subarray(text.length));
  must(empty === "", "no empty line follows its text");
  const prefix = Buffer.from(`— ${origin} `).toString("latin1");
  const signers = lines.map((line) => {
    must(line.startsWith(prefix), "a signature line is malformed");
    const note = fromBase64(line.slice(prefix.length), 68);
    const made = (/** @type {Buffer} */ key) => keyId(origin, key).equals(note.subarray(0, 4)) && signed(key, text, note.subarray(4));
    const replica = office.replicas.findIndex((_, i) => keysOf(office, i).some(made));
    must(replica >= 0, "a signature is false");
    return replica;
  });
  must(distinct(signers) && signers.length >= majority(office), "no majority signed it");
}
