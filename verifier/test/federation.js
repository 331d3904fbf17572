// A small federation whose every key the tests hold, so that they can sign what no honest office would.
//
//   TOP ─┬─ MID ─┬─ TOWN    has the ballots
//        │       └─ ISLE    is recorded as failed
//        └─ EMPTY           has an empty log
//
// Its manifest is of version 7, or of MANIFEST_VERSION. Its referendum has three options, or OPTION_COUNT.
// From version 4 on the municipal offices are its areas, and TOWN has a weight of 3, or TOWN_WEIGHT. test/run.sh tries each.
import { digest, importSecret, publicOf, sha256 } from "../src/crypto.js";
import { times } from "../src/lists.js";
import { parseManifest } from "../src/manifest.js";
import { rootOf } from "../src/merkle.js";
import { u16, u32, u8 } from "../src/wire.js";
import { keyFrom, Signer } from "./signer.js";
import { bytes, cat, list, u64 } from "./wire.js";

/** @typedef {ReturnType<typeof keyFrom>} Key */

/** @type {Map<string, Key>} */
const keys = new Map();

/** @param {string} name */
export function keyOf(name) {
  const key = keys.get(name) ?? keyFrom(sha256(name));
  keys.set(name, key);
  return key;
}

export const version = Number(process.env.MANIFEST_VERSION ?? 7);

/** @param {Buffer[]} fields */
const sinceVersion3 = (...fields) => cat(...(version >= 3 ? fields : []));

/** @param {Buffer[]} fields */
const sinceVersion4 = (...fields) => cat(...(version >= 4 ? fields : []));

/** @param {Buffer[]} fields */
const sinceVersion5 = (...fields) => cat(...(version >= 5 ? fields : []));

/** @param {Buffer[]} fields */
const sinceVersion6 = (...fields) => cat(...(version >= 6 ? fields : []));
/** @param {...Buffer} fields */
const sinceVersion7 = (...fields) => cat(...(version >= 7 ? fields : []));

/** @param {number[]} offices */
const indexes = (offices) => list(offices.map(u16));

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
  const gateway = publicOf(importSecret("X25519", sha256(id)));
  const exchange = sinceVersion4(publicOf(importSecret("X25519", sha256(`${id} exchange`))));
  const holders = [1, 2, 3].map((k) => (index + k) % ids.length);
  const keepers = sinceVersion5(bytes(`${index}`), list([]), indexes([...new Set([...holders, parents[index]])].filter((office) => office < ids.length)), sinceVersion7(bytes(index % 2 ? "alp" : "")));
  if (parents.includes(index)) return cat(head, list(times(2, (i) => keyOf(`${id} official ${i}`).key)), exchange, keepers, list([]));
  const doors = sinceVersion4(u64(7), list(id === "TOWN" ? [cat(bytes("127.0.0.1:7303"), keyOf("TOWN replica 3").key)] : []));
  const places = sinceVersion3(u32(reserveOf(id).length), list(id === "TOWN" ? [cat(bytes("HAMLET"), bytes("Hamlet"), u32(9), sinceVersion5(bytes("")))] : []));
  const rest = sinceVersion5(list(id === "TOWN" ? [sha256("TOWN"), sha256("HAMLET")] : []), u32(0), indexes(holders), list([]));
  const [relays, root] = [list(times(3, (i) => cat(u16(0), u8(i)))), rootOf([...rollOf(id), ...reserveOf(id)])];
  return cat(head, list([]), exchange, keepers, relays, u32(electorates[id]), root, gateway, doors, places, rest, sinceVersion6(Buffer.alloc(id === "TOWN" ? 32 : 0)), sinceVersion6(bytes("https://wait.example.org")));
}

export const optionCount = Number(process.env.OPTION_COUNT ?? 3);
const options = times(optionCount, (i) => ["yes", "no", "blank"][i] ?? `plan${i}`);

export const townWeight = Number(process.env.TOWN_WEIGHT ?? 3);

/** @type {(n: number, d: number, exceed: number) => Buffer} */
const share = (n, d, exceed) => cat(u32(n), u32(d), u8(exceed));
const areas = [1, townWeight, 1].map((weight, i) => cat(u16(2 + i), u32(weight)));
const [proposal, blanks] = [u8(0), list([u8(2)])];
const rule = version < 4 ? [u8(0), proposal, blanks, u8(0)] : [proposal, blanks, share(8, 15, 0), share(1, 4, 1), share(1, 2, 1), list(areas)];

const rail = cat(
  ...[bytes("rail"), bytes("Build it?"), u16(0), list(options.map(bytes))],
  ...[u64(1000), u64(2000), ...rule, sinceVersion5(u64(0), list([]), list([]), bytes("677"), bytes("federal"))],
  sinceVersion7(u8(1), u64(0)),
  sinceVersion3(bytes("en"), list([cat(bytes("de-CH"), bytes("Eine Bahn.\n\nBauen?"), list(times(optionCount, (i) => bytes(`Wahl ${i}`))))])),
);

export const choiceCount = optionCount + (version >= 3 ? 1 : 0);
export const takesMenus = version > 1 && choiceCount <= 8;

const head = cat(
  ...["referendum manifest\n", u8(version), bytes("A test"), keyOf("organiser").key],
  ...[u16(40), u16(20), u32(1000), u32(1000), sinceVersion3(u32(60000)), sinceVersion4(u16(50))],
  sinceVersion5(bytes(""), list([]), Buffer.alloc(32), u16(20), list([]), list([])),
  sinceVersion6(bytes("https://check.example.org"), list([cat(Buffer.alloc(32, 7), list([cat(bytes("park"), Buffer.of(3), bytes(""))]))])),
  sinceVersion7(u8(9)),
);
const pieces = [head, u32(ids.length), ...ids.map(officeBytes), u32(1), rail];

/** @type {(office: Buffer, index: number) => Buffer} With its electorate, its children and its referenda. */
const officeLeaf = (office, index) => cat(office, u64(electorates[ids[index]]), indexes([...ids.keys()].filter((child) => parents[child] === index)), indexes([0]));

/**
 * The manifest without its signature, with some bytes put in place of others. Its root is made afresh.
 * @param {number} offset
 * @param {Buffer} put
 * @param {number} removed
 */
export function changedManifest(offset, put, removed) {
  /** @type {(piece: Buffer, index: number) => Buffer} */
  const change = (piece, index) => {
    const at = offset - cat(...pieces.slice(0, index)).length;
    return at >= 0 && at < piece.length ? cat(piece.subarray(0, at), put, piece.subarray(at + removed)) : piece;
  };
  const changed = pieces.map(change);
  const leaves = [cat(changed[0], u32(ids.length), u32(1)), ...changed.slice(2, -2).map(officeLeaf), ...changed.slice(-1)];
  return cat(...changed, change(sinceVersion5(rootOf(leaves), u8(0xff)), pieces.length));
}

export const unsignedManifest = changedManifest(0, cat(), 0);

/** @param {Buffer} unsigned */
export const signManifest = (unsigned) => cat(unsigned, keyOf("organiser").sign(digest(sha256(unsigned), "manifest")));

export const manifestFile = signManifest(unsignedManifest);
export const m = parseManifest(manifestFile);
export const signer = new Signer(m, (id, kind, index) => sha256(`${id} ${kind} ${index}`));

/** @type {(id: string, purpose: string, body: Buffer | string, replicas?: number[]) => Buffer} */
export const statement = (id, ...rest) => signer.statement(signer.office(id), ...rest);

/**
 * @param {string} id
 * @param {string} name
 * @param {Buffer[]} items
 */
export const signedList = (id, name, items) => statement(id, "published list", cat(bytes(name), u8(1), list(items)), [1]);
