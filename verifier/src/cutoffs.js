// What replaced keys had signed in time: "Cutoffs" in docs/manifest.md.
import { firstBoard, follows, openBoard } from "./board.js";
import { digest, sha256, signed } from "./crypto.js";
import { must } from "./fault.js";
import { messageOf, readSignatures, signedBody } from "./statement.js";
import { hex, u32 } from "./wire.js";

/** @typedef {import("./amendments.js").Amendment} Amendment */
/** @typedef {import("./manifest.js").Manifest} Manifest */
/** @typedef {import("./manifest.js").Office} Office */
/** @typedef {import("./statement.js").Statement} Statement */
/** @typedef {{office: Office, seated?: import("./board.js").Board, keys: Buffer, kept: string[], statement: Statement}} Cutoff */
/** @typedef {{inForce: Buffer[], seals: string[]}} SealsCutoff */

/**
 * @param {Manifest} m
 * @param {Office} office
 * @param {import("./wire.js").Reader} r
 * @returns {Cutoff}
 */
export function readCutoff(m, office, r) {
  const start = r.offset;
  const [board, keys, kept] = [r.bytes(), r.take(32), r.list(() => hex(r.take(32)))];
  must(kept.length <= (board.length > 0 ? 512 : 32), "a cutoff keeps too much");
  const statement = { office: office.index, body: r.since(start), signatures: readSignatures(r) };
  return { office, seated: board.length > 0 ? openBoard(m, office, board) : undefined, keys, kept, statement };
}

/** @type {(m: Manifest, cutoff: Cutoff, amendment: Amendment) => boolean} */
function unseats(m, { office, seated }, amendment) {
  const first = office === amendment.office ? 0 : amendment.office.officials.length;
  const seats = amendment.signers.map((signer) => signer - first).filter((seat) => seat >= 0 && seat < office.officials.length);
  if (!seated || seats.length === 0) return false;
  const by = amendment.board.subarray(1, 5).equals(u32(office.index)) ? openBoard(m, office, amendment.board) : firstBoard(office);
  return !follows(by, seated) && (!follows(seated, by) || seats.some((seat) => !by.keys[seat].equals(seated.keys[seat])));
}

/** @type {(m: Manifest, office: Office, keys: Buffer[], statement: Statement, purpose: string) => boolean[]} Says of each signature whether one of the keys made it. */
const areBy = (m, office, keys, statement, purpose) => statement.signatures.map((s) => signed(keys[s.replica], messageOf(m, office, purpose, statement.body), s.signature));

/**
 * Checks cutoffs once the offices have their amendments, and gives each office the seals that its keys in force have kept.
 * @param {Manifest} m
 * @param {Cutoff[]} cutoffs
 */
export function takeCutoffs(m, cutoffs) {
  for (const { office, statement } of cutoffs) signedBody(m, office, "cutoff", statement);
  const isVoid = (/** @type {Amendment} */ amendment) =>
    amendment.office.path.slice(0, 2).some((office) => {
      const its = cutoffs.filter((c) => c.office === office && c.seated);
      return its.some((c) => unseats(m, c, amendment)) && !its.some((c) => c.kept.includes(hex(amendment.hash)));
    });
  for (const { office, keys, kept, statement } of cutoffs.filter((c) => !c.seated)) {
    const latestFirst = (office.amendments ?? []).filter((a) => !isVoid(a)).sort((a, b) => Buffer.compare(b.body, a.body));
    const inForce = office.replicas.map((frozen, replica) => latestFirst.find((a) => a.server === replica)?.key ?? frozen);
    const speaks = keys.equals(digest(m.hash, "keys in force", Buffer.concat(inForce))) && areBy(m, office, inForce, statement, "cutoff").every(Boolean);
    if (speaks) (office.cutoff ??= { inForce, seals: [] }).seals.push(...kept);
  }
}

/** @type {(m: Manifest, office: Office, seal: Statement) => boolean} */
export function isDisowned(m, office, seal) {
  const { cutoff } = office;
  return cutoff !== undefined && !cutoff.seals.includes(hex(sha256(seal.body))) && !areBy(m, office, cutoff.inForce, seal, "seal").some(Boolean);
}
