// Reads the evidence of a jammed run of version 1, and refuses any that is not sound.
import { clamped, digest, importSecret, publicOf, signed, soundExchangeKey } from "../crypto.js";
import { about, must } from "../fault.js";
import { elementBytes, interpolate, readElement } from "../field.js";
import { ascending, distinct, times } from "../lists.js";
import { rootOf } from "../merkle.js";
import { readSeeds } from "./ring.js";
import { Run } from "./run.js";
import { readStatement, signedBody } from "../statement.js";
import { decode, u16 } from "../wire.js";

/** @typedef {import("../manifest.js").Manifest} Manifest */
/** @typedef {import("../manifest.js").Office} Office */
/** @typedef {import("../wire.js").Reader} Reader */
/** @typedef {ReturnType<typeof readJoin>} Join */
/** @typedef {ReturnType<typeof readCommit>} Commit */
/** @typedef {ReturnType<typeof parseEvidence>} Evidence */
/** @typedef {{slot: number, value: bigint}} Share */

/** How many shares rebuild a pad secret. */
export const threshold = 12;

/**
 * @param {Buffer} credential
 * @param {bigint} padSecret
 */
export const padKeyOf = (credential, padSecret) => importSecret("X25519", digest(credential, "pad key", elementBytes(padSecret)));

/**
 * @param {Run} run
 * @param {number} dealer
 * @param {Share} share
 */
export const shareHash = (run, dealer, { slot, value }) =>
  digest(run.id, "share hash", u16(dealer), u16(slot), elementBytes(value)).subarray(0, 16);

/**
 * The pad key that at least 12 shares give, if all lie on one polynomial and the key is the join's.
 * @param {Join} join
 * @param {Share[]} shares
 */
export function rebuildPadKey(join, shares) {
  const points = shares.map(({ slot, value }) => ({ x: BigInt(slot + 1), y: value }));
  const first = points.slice(0, threshold);
  if (points.slice(threshold).some(({ x, y }) => interpolate(first, x) !== y)) return undefined;
  const key = padKeyOf(join.credential, interpolate(first, 0n));
  return publicOf(key).equals(join.pad) ? key : undefined;
}

/**
 * @param {Manifest} m
 * @param {Office} office
 * @param {Buffer} file
 */
export function parseEvidence(m, office, file) {
  return decode(file, (whole) => {
    whole.version();
    const { run, joins } = about("roster", () => decode(whole.bytes(), (r) => readRoster(r, m, office)));
    const commits = readSection(whole, run, "commit", (r, position) => readCommit(r, run, position, joins[position]));
    const listHash = run.listHash(new Map([...commits].map(([position, commit]) => [position, commit.vectorHash])));
    /**
     * @template T
     * @param {string} name
     * @param {(r: Reader, commit: Commit) => T} read
     */
    const ofCommitted = (name, read) =>
      readSection(whole, run, name, (r, position) => {
        const commit = commits.get(position);
        must(commit, "the position is not committed");
        return read(r, commit);
      });
    const vectors = ofCommitted("vector", (r, commit) => readVector(r, run, commit, commits, listHash));
    const openings = ofCommitted("opening", readOpening);
    const spoilt = ofCommitted("spoilt item", (r, commit) => checkSpoilt(r, run, commit));
    return { run, joins, commits, vectors, openings, spoilt };
  });
}

/**
 * Reads one item or nothing for each position.
 * @template T
 * @param {Reader} r
 * @param {Run} run
 * @param {string} name
 * @param {(r: Reader, position: number) => T} read
 */
function readSection(r, run, name, read) {
  /** @type {Map<number, T>} */
  const items = new Map();
  for (let position = 0; position < run.size; position++) {
    const data = r.bytes();
    if (data.length === 0) continue;
    items.set(position, about(`${name} at position ${position}`, () => decode(data, (item) => read(item, position))));
  }
  return items;
}

/**
 * @param {Reader} r
 * @param {Manifest} m
 * @param {Office} office
 */
function readRoster(r, m, office) {
  r.version();
  const run = decode(signedBody(m, office, "roster", readStatement(r), 1), (header) => new Run(m, office, header));
  const joins = times(run.size, () => readJoin(r));
  must(rootOf(joins.map((join) => join.bytes)).equals(run.root), "the joins are not the header's");
  must(joins.every((join) => join.term.equals(run.term)), "a join is of another term");
  must(distinct(joins.flatMap((join) => [join.credential, join.pad, join.mail])), "a credential or a key stands twice");
  return { run, joins };
}

/**
 * @param {Reader} r
 */
function readJoin(r) {
  const start = r.offset;
  const [credential, pad, mail, term] = [r.take(32), r.take(32), r.take(32), r.take(8)];
  r.take(8 + 64); // The nonce and the signature mattered only at the office's door.
  must(soundExchangeKey(pad) && soundExchangeKey(mail), "a join has an unsound key");
  return { credential, pad, mail, term, bytes: r.since(start) };
}

/**
 * @param {Reader} r
 * @param {number} position
 */
const takePosition = (r, position) => must(r.u16() === position, "it is of another position");

/**
 * @param {Reader} r
 * @param {Run} run
 */
const takeRun = (r, run) => must(r.take(32).equals(run.id), "it is of another run");

/**
 * @param {Reader} r
 * @param {Run} run
 * @param {number} position
 * @param {Join} join
 */
function readCommit(r, run, position, join) {
  takeRun(r, run);
  const start = r.offset;
  takePosition(r, position);
  const vectorHash = r.take(32);
  const neighbours = run.neighbours(position);
  must(r.u8() === neighbours.length, "it has not one share for each neighbour");
  const dealt = neighbours.map((neighbour) => ({ neighbour, sealed: r.take(16), hash: r.take(16) }));
  const message = digest(run.id, "commit", r.since(start));
  must(signed(join.credential, message, r.take(64)), "its signature is false");
  return { position, join, vectorHash, dealt };
}

/**
 * @param {Reader} r
 * @param {Run} run
 * @param {Commit} commit
 * @param {Map<number, Commit>} commits
 * @param {Buffer} listHash
 */
function readVector(r, run, { position, join, vectorHash }, commits, listHash) {
  takeRun(r, run);
  takePosition(r, position);
  must(r.take(32).equals(listHash), "it answers another list");
  const absent = run.neighbours(position).filter((neighbour) => !commits.has(neighbour));
  must(r.u8() === absent.length, "it has not one seed for each neighbour who is not committed");
  const given = readSeeds(r, absent);
  const data = r.bytes();
  must(data.length === run.dataLength && run.vectorHash(position, data).equals(vectorHash), "it is not the committed vector");
  const message = run.vectorDigest(position, listHash, vectorHash, given.values());
  must(signed(join.credential, message, r.take(64)), "its signature is false");
  return { given, data };
}

/**
 * Checks an opening, and gives its mail key.
 * @param {Reader} r
 * @param {Commit} commit
 */
function readOpening(r, { position, join }) {
  takePosition(r, position);
  const pad = padKeyOf(join.credential, readElement(r));
  const secret = r.take(32);
  must(clamped(secret), "its mail secret is not clamped");
  const mail = importSecret("X25519", secret);
  must(publicOf(pad).equals(join.pad) && publicOf(mail).equals(join.mail), "it does not give the keys of its join");
  return mail;
}

/**
 * @param {Reader} r
 * @param {Run} run
 * @param {Commit} commit
 */
function checkSpoilt(r, run, { position, join, dealt }) {
  takePosition(r, position);
  must(r.u8() === 1, "it is of another kind");
  const shares = times(threshold, () => ({ slot: r.u8(), value: readElement(r) }));
  must(ascending(shares.map((share) => share.slot)), "its slots are out of order");
  for (const share of shares) must(dealt[share.slot]?.hash.equals(shareHash(run, position, share)), "a share misses its hash");
  must(!rebuildPadKey(join, shares), "its shares give the dealer's pad key");
}
