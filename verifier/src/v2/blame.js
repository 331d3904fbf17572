// Judges a jammed run of version 2 again.
import { agree, clamped, digest, importSecret, publicOf, signed, unseal } from "../crypto.js";
import { about, must } from "../fault.js";
import { checksumWidth, isChecksum, isPowers } from "../field.js";
import { offences } from "../offences.js";
import { lanesIn, parseRoster } from "../roster.js";
import { decode, u16 } from "../wire.js";
import { Run } from "./run.js";

/** @typedef {import("node:crypto").KeyObject} KeyObject */
/** @typedef {import("../manifest.js").Manifest} Manifest */
/** @typedef {import("../manifest.js").Office} Office */
/** @typedef {import("./run.js").Row} Row */
/** @typedef {import("../wire.js").Reader} Reader */

/**
 * @param {Manifest} m
 * @param {Office} office
 * @param {Buffer} file
 * @returns {import("../verdict.js").Judgement}
 */
export function judge(m, office, file) {
  return decode(file, (r) => {
    r.version("", 2);
    const { run, pads } = parseRoster(Run, m, office, r.bytes());
    const secret = r.take(32);
    const escrowKey = importSecret("X25519", secret);
    must(clamped(secret) && publicOf(escrowKey).equals(run.escrow), "it lacks the secret of the escrow key");
    const { rows } = run.readRows(r, (row) => about(`position ${row.position}`, () => readRest(r, run, row)));
    return { run: run.id, positions: rows.map((row) => ({ credential: row.credential, offence: offenceOf(run, pads, escrowKey, row) })) };
  });
}

/**
 * Reads a position's commit and, for a member, its data and the hashes of its envelopes.
 * @param {Reader} r
 * @param {Run} run
 * @param {Row} row
 */
function readRest(r, run, row) {
  const { position, hash, vector } = row;
  const [escrow, signature] = [r.take(80), r.take(64)];
  const credential = vector?.credential ?? r.take(32);
  must(signed(credential, digest(run.id, "commit", u16(position), hash, escrow), signature), "its commit's signature is false");
  if (!vector) return { credential, escrow };
  const [data, salt] = [run.readData(r, row), r.take(32)];
  const envelopes = new Map(lanesIn(vector.lanes).map((lane) => [lane, r.take(32)]));
  must(digest(run.id, "contents", salt, ...envelopes.values()).equals(vector.contents), "the opening is not that of its deposit");
  return { credential, escrow, sent: { given: vector.given, data, envelopes } };
}

/**
 * @param {Run} run
 * @param {Buffer[]} pads The roster's keys.
 * @param {KeyObject} escrowKey
 * @param {Row & ReturnType<typeof readRest>} row
 */
function offenceOf(run, pads, escrowKey, { position, credential, escrow, sent }) {
  const secret = unseal(escrowKey, digest(run.id, "escrow", u16(position), credential), escrow);
  const padKey = secret && importSecret("X25519", secret);
  if (!padKey || !publicOf(padKey).equals(pads[position])) return offences.wrongEscrow;
  if (!sent) return offences.none;
  const bare = run.emptySum();
  bare.add(sent.data);
  for (const neighbour of run.neighbours(position)) {
    const seed = run.padSeed(position, neighbour, agree(padKey, pads[neighbour]));
    if (sent.given.get(neighbour)?.equals(seed) === false) return offences.wrongSeed;
    bare.removePad(seed, position, neighbour);
  }
  return bare.lanes().every((entries, i) => isHonest(entries, sent.envelopes.get(run.lanes[i]))) ? offences.none : offences.wrongVector;
}

/**
 * Whether a lane without its pads holds one tag's powers and the envelope's checksum, or zeros if there is no envelope.
 * @param {bigint[]} entries
 * @param {Buffer | undefined} envelope Its hash.
 */
function isHonest(entries, envelope) {
  if (!envelope) return entries.every((entry) => entry === 0n);
  return isPowers(entries.slice(0, -checksumWidth)) && isChecksum(entries.slice(-checksumWidth), envelope);
}
