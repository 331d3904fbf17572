// What an office's replicas sign: statements (docs/manifest.md) and signed lists (docs/api.md).
import { digest, signed } from "./crypto.js";
import { must } from "./fault.js";
import { distinct, times } from "./lists.js";
import { decode, u32 } from "./wire.js";

/** @typedef {import("./manifest.js").Manifest} Manifest */
/** @typedef {import("./manifest.js").Office} Office */
/** @typedef {import("./wire.js").Reader} Reader */
/** @typedef {ReturnType<typeof readStatement>} Statement */

/** @param {Office} office */
export const majority = (office) => (office.replicas.length + 1) / 2;

/**
 * Gives all keys that a replica has had. Any of them speaks for it.
 * @param {Office} office
 * @param {number} replica
 */
export function keysOf(office, replica) {
  const later = (office.amendments ?? []).filter(({ server }) => server === replica);
  return office.replicas[replica] ? [office.replicas[replica], ...later.map(({ key }) => key)] : [];
}

/** @param {Reader} r */
export const readSignatures = (r) => times(r.u8(), () => ({ replica: r.u8(), signature: r.take(64) }));

/** @param {Reader} r */
export function readStatement(r) {
  const [office, body] = [r.u32(), r.bytes()];
  must(body.length <= 32 << 20, "the body is too large");
  return { office, body, signatures: readSignatures(r) };
}

/** @type {(m: {hash: Buffer}, office: {index: number}, purpose: string, body: Buffer) => Buffer} What is signed in an office's name. */
export const messageOf = (m, office, purpose, body) => digest(m.hash, purpose, u32(office.index), body);

/**
 * Gives the body, if enough replicas of this very office have signed it.
 * @param {Manifest} m
 * @param {Office} office
 * @param {string} purpose
 * @param {Statement} statement
 * @param {number} [enough]
 */
export function signedBody(m, office, purpose, statement, enough = majority(office)) {
  const { body, signatures } = statement;
  must(statement.office === office.index, "it is another office's statement");
  must(distinct(signatures.map((s) => s.replica)), "a replica signs twice");
  must(signatures.length >= enough, "too few replicas signed it");
  const message = messageOf(m, office, purpose, body);
  for (const { replica, signature } of signatures) {
    must(keysOf(office, replica).some((key) => signed(key, message, signature)), `the signature of replica ${replica} is false`);
  }
  return body;
}

/**
 * @template T
 * @param {Manifest} m
 * @param {Office} office
 * @param {string} name
 * @param {Buffer} file
 * @param {(r: Reader) => T} item
 */
export function parseSignedList(m, office, name, file, item) {
  return decode(signedBody(m, office, "published list", decode(file, readStatement), 1), (r) => {
    must(r.bytes().equals(Buffer.from(name)), "it is another list");
    r.version();
    return r.list(item);
  });
}
