// What leads from an office's keys to its counts: docs/keys.md.
import { choicesOf } from "./ballot.js";
import { sha256 } from "./crypto.js";
import { about, must } from "./fault.js";
import { readPoint } from "./group.js";
import { decrypts, keyOf, readPart, readShare, scopeOf } from "./key.js";
import { distinct, sum, times } from "./lists.js";
import { holdersOf, questionsOf, recordersOf } from "./manifest.js";
import { messageOf, readStatement, signedBody } from "./statement.js";
import { testParts } from "./testvote.js";
import { decode, hex } from "./wire.js";

/** @typedef {import("./manifest.js").Manifest} Manifest */
/** @typedef {import("./manifest.js").Office} Office */
/** @typedef {import("./manifest.js").Referendum} Referendum */
/** @typedef {import("./statement.js").Statement} Statement */
/** @typedef {import("./wire.js").Reader} Reader */
/** @typedef {ReturnType<typeof parseOpening>} Opening */
/** @typedef {ReturnType<typeof parseKeySet>} KeySet */

const lockedSeed = 48;

/**
 * Checks all of an opening but that its sum is the log's.
 * @param {Manifest} m
 * @param {Referendum} referendum
 * @param {import("./seal.js").Seal} seal
 * @param {Buffer} file
 */
export function parseOpening(m, referendum, seal, file) {
  const { office } = seal;
  return decode(file, (r) => {
    r.version();
    const keySet = about("key set", () => parseKeySet(m, office, readStatement(r)));
    const closing = about("closing", () => parseClosing(m, referendum, office, readStatement(r)));
    must(hex(closing.hash) === seal.closing, "its closing is not the one that the seal names");
    must(closing.size === seal.size && closing.root === seal.root, "the closing is of another log");
    must(closing.keySet.equals(keySet.hash), "the closing names another key set");
    const recoveredBy = readRecords(r, m, office, closing.hash);
    const parts = keySet.partsIn(referendum);
    const shares = parts.map((part) => readShare(r, part, closing.hash, closing.sum));
    const counts = times(choicesOf(m, referendum.options.length), () => Number(r.u64()));
    must(sum(counts) === closing.ballots && closing.ballots <= seal.size, "the counts do not add up to the closing's ballots");
    must(decrypts(closing.sum, shares, counts), "the sum does not decrypt to the counts");
    return { keySet, key: keySet.keyIn(referendum), closing, counts, recoveredBy };
  });
}

/**
 * Of the parts in a lane, and of the lodging keys, the office's comes before the holders'.
 * @param {Manifest} m
 * @param {Office} office
 * @param {Statement} statement
 */
export function parseKeySet(m, office, statement) {
  const body = signedBody(m, office, "key set", statement);
  /** @type {(r: Reader, side: number) => import("./key.js").Part[]} */
  const readParts = (r, side) => questionsOf(m, office).map((lane) => readPart(r, scopeOf(m, office, lane), side, choicesOf(m, lane.options.length)));
  /** @param {Reader} r It reads nothing in a vote without lodging. */
  const readLodgingKey = (r) => times(m.lodging ? 1 : 0, () => readPoint(r));
  return decode(body, (r) => {
    r.version();
    const held = decode(signedByHolder(m, office, "deal", readStatement(r)), (deal) => {
      deal.version();
      must(deal.u32() === office.index, "the deal is for another office");
      const [parts, lodgingKey] = [readParts(deal, 1), readLodgingKey(deal)];
      deal.take(lockedSeed * (holdersOf(m, office).length - 1));
      return { parts, lodgingKey };
    });
    const parts = readParts(r, 0).map((own, lane) => [own, held.parts[lane]]);
    const lodgingKeys = [...readLodgingKey(r), ...held.lodgingKey];
    must(!lodgingKeys.some((key) => key.is0()), "a lodging key is the neutral point");
    const partsIn = (/** @type {Referendum} */ referendum) =>
      referendum.isTest ? testParts(m, scopeOf(m, office, referendum), choicesOf(m, referendum.options.length)) : parts[questionsOf(m, office).indexOf(referendum)];
    const keyIn = (/** @type {Referendum} */ referendum) => keyOf(scopeOf(m, office, referendum), partsIn(referendum));
    return { hash: sha256(body), partsIn, keyIn, lodgingKeys };
  });
}

/**
 * @param {Manifest} m
 * @param {Referendum} referendum
 * @param {Office} office
 * @param {Statement} statement
 */
export function parseClosing(m, referendum, office, statement) {
  const body = signedBody(m, office, "closing", statement);
  return decode(body, (r) => {
    r.version();
    must(r.u32() === referendum.index, "it is of another referendum");
    const [keySet, size, root, ballots] = [r.take(32), Number(r.u64()), hex(r.take(32)), Number(r.u64())];
    must(ballots > 0, "it has no ballot");
    const sum = times(1 + choicesOf(m, referendum.options.length), () => readPoint(r));
    return { hash: messageOf(m, office, "closing", body), keySet, size, root, ballots, sum };
  });
}

/**
 * @param {Manifest} m
 * @param {Office} office
 * @param {string} purpose
 * @param {Statement} statement
 * @param {number} [enough]
 */
function signedByHolder(m, office, purpose, statement, enough) {
  return about(purpose, () => {
    const holder = m.offices[statement.office];
    must((purpose === "recorded closing" ? recordersOf : holdersOf)(m, office).includes(holder), "no holder of the office signed it");
    return signedBody(m, holder, purpose, statement, enough);
  });
}

/**
 * Checks what allowed the holders' share. If that was made from a backup, it gives whose.
 * @param {Reader} r
 * @param {Manifest} m
 * @param {Office} office
 * @param {Buffer} closing Its hash.
 */
function readRecords(r, m, office, closing) {
  const [recovered, records] = [r.flag(), r.list(readStatement)];
  const signers = records.map((record) => m.offices[record.office]);
  must(distinct(records.map((record) => record.office)), "a holder's record stands twice");
  for (const record of records) {
    const body = recovered ? signedByHolder(m, office, "recovered share", record, 1) : signedByHolder(m, office, "recorded closing", record);
    must(body.equals(closing), "a holder's record is of another closing");
  }
  if (recovered) {
    must(signers.length === 1, "it has not exactly one recovery");
    return signers[0];
  }
  const holders = recordersOf(m, office).length;
  must(holders === 2 ? signers.includes(office.path[1]) : 2 * signers.length > holders, "no majority of the holders recorded the closing");
  return undefined;
}
