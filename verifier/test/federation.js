// A small federation whose every key the tests hold, so that they can sign what no honest office would.
//
//   TOP ─┬─ MID ─┬─ TOWN    has the ballots
//        │       └─ ISLE    is recorded as failed
//        └─ EMPTY           has an empty log
//
// Its manifest is of version 3, or of MANIFEST_VERSION. Its referendum has three options, or OPTION_COUNT.
// `npm test` runs the tests under each version, and those of ballots with seven and eight options too.
import { sign } from "node:crypto";
import { digest, importSecret, publicOf, sha256 } from "../src/crypto.js";
import { times } from "../src/lists.js";
import { parseManifest } from "../src/manifest.js";
import { rootOf } from "../src/merkle.js";
import { u16, u32, u8 } from "../src/wire.js";

/** @typedef {ReturnType<typeof makeKey>} Key */

/** @param {(Buffer | string)[]} parts */
export const cat = (...parts) => Buffer.concat(parts.map((part) => Buffer.from(part)));

/** @param {Buffer | string} data */
export const bytes = (data) => cat(u32(Buffer.byteLength(data)), data);

/** @param {Buffer[]} items */
export const list = (items) => cat(u32(items.length), ...items);

/** @param {number} n */
export const u64 = (n) => cat(u32(0), u32(n));

/** @param {string} name */
function makeKey(name) {
  const seed = sha256(name);
  const secret = importSecret("Ed25519", seed);
  return { seed, key: publicOf(secret), sign: (/** @type {Buffer} */ message) => sign(null, message, secret) };
}

/** @type {Map<string, Key>} */
const keys = new Map();

/** @param {string} name */
export function keyOf(name) {
  const key = keys.get(name) ?? makeKey(name);
  keys.set(name, key);
  return key;
}

export const version = Number(process.env.MANIFEST_VERSION ?? 3);

/** @param {Buffer[]} fields */
const sinceVersion3 = (...fields) => cat(...(version >= 3 ? fields : []));

const ids = ["TOP", "MID", "EMPTY", "TOWN", "ISLE"];
const parents = [0xffff, 0, 0, 1, 1];
/** @type {Record<string, number>} */
export const electorates = { TOP: 160, MID: 130, EMPTY: 30, TOWN: 90, ISLE: 40 };

/** @param {string} id */
export const indexOf = (id) => ids.indexOf(id);

/** @param {string} id */
export const rollOf = (id) => times(electorates[id], (i) => keyOf(`${id} voter ${i}`).key).sort(Buffer.compare);

/** @param {string} id */
const reserveOf = (id) => times(id === "TOWN" && version >= 3 ? 3 : 0, (i) => keyOf(`${id} reserve ${i}`).key).sort(Buffer.compare);

/** @param {string} id */
export function rollFile(id) {
  const [voters, reserve] = [rollOf(id), reserveOf(id)];
  if (reserve.length === 0) return cat("referendum roll\n", u8(1), list(voters));
  return cat("referendum roll\n", u8(2), u32(voters.length), u32(reserve.length), ...voters, ...reserve);
}

/**
 * @param {string} id
 * @param {number} index
 */
function officeBytes(id, index) {
  const replicas = times(3, (i) => cat(bytes(`127.0.0.1:7${index}0${i}`), keyOf(`${id} replica ${i}`).key));
  const head = cat(bytes(id), bytes(`Office ${id}`), u16(parents[index]), list(replicas));
  if (parents.includes(index)) return cat(head, list(times(2, (i) => keyOf(`${id} official ${i}`).key)), list([]));
  const gateway = publicOf(importSecret("X25519", sha256(id)));
  const places = sinceVersion3(u32(reserveOf(id).length), list(id === "TOWN" ? [cat(bytes("HAMLET"), bytes("Hamlet"), u32(9))] : []));
  return cat(head, list([]), list(times(3, (i) => cat(u16(0), u8(i)))), u32(electorates[id]), rootOf([...rollOf(id), ...reserveOf(id)]), gateway, places);
}

export const optionCount = Number(process.env.OPTION_COUNT ?? 3);
const options = times(optionCount, (i) => ["yes", "no", "blank"][i] ?? `plan${i}`);

const rail = cat(
  ...[bytes("rail"), bytes("Build it?"), u16(0), list(options.map(bytes))],
  ...[u64(1000), u64(2000), u8(0), u8(0), list([u8(2)]), u8(0)],
  sinceVersion3(bytes("en"), list([cat(bytes("de-CH"), bytes("Eine Bahn.\n\nBauen?"), list(times(optionCount, (i) => bytes(`Wahl ${i}`))))])),
);

export const choiceCount = optionCount + (version >= 3 ? 1 : 0);
export const takesMenus = version > 1 && choiceCount <= 8;

export const unsignedManifest = cat(
  ...["referendum manifest\n", u8(version), bytes("A test"), keyOf("organiser").key],
  ...[u16(40), u16(20), u32(1000), u32(1000), sinceVersion3(u32(60000)), list(ids.map(officeBytes)), list([rail])],
);

/** @param {Buffer} unsigned */
export const signManifest = (unsigned) => cat(unsigned, keyOf("organiser").sign(digest(sha256(unsigned), "manifest")));

export const manifestFile = signManifest(unsignedManifest);
export const m = parseManifest(manifestFile);

/**
 * @param {string} id
 * @param {string} purpose
 * @param {Buffer | string} body
 * @param {number[]} [signers]
 */
export function statement(id, purpose, body, signers = [2, 0]) {
  const office = u32(indexOf(id));
  const message = digest(m.hash, purpose, office, cat(body));
  const signatures = signers.map((replica) => cat(u8(replica), keyOf(`${id} replica ${replica}`).sign(message)));
  return cat(office, bytes(body), u8(signers.length), ...signatures);
}

/**
 * @param {string} id
 * @param {string} name
 * @param {Buffer[]} items
 */
export const signedList = (id, name, items) => statement(id, "published list", cat(bytes(name), u8(1), list(items)), [1]);
