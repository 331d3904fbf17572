// The keys that servers were given in mid-vote: "Amendments" in docs/manifest.md.
import { openBoard, readSeats } from "./board.js";
import { digest, signed } from "./crypto.js";
import { readCutoff, takeCutoffs } from "./cutoffs.js";
import { must } from "./fault.js";
import { ascending } from "./lists.js";
import { readReplica } from "./manifest.js";
import { decode, u32 } from "./wire.js";

/** @typedef {import("./manifest.js").Manifest} Manifest */
/** @typedef {import("./manifest.js").Office} Office */
/** @typedef {import("./wire.js").Reader} Reader */

/**
 * @typedef {object} Amendment
 * @property {Office} office
 * @property {number} server
 * @property {Buffer} key
 * @property {Buffer} body Of one server's, the later is the larger.
 * @property {Buffer} hash
 * @property {number[]} signers
 * @property {Buffer} board
 */

const cutoffServer = 255;
const lastSecond = Date.UTC(2200, 0) / 1000 - 1;

/**
 * Lists the officials of an office and then its parent's. A board takes the place of its own office's list.
 * @param {Manifest} m
 * @param {Office} office
 * @param {Buffer} board which may be empty
 */
function amenders(m, office, board) {
  const both = office.path.slice(0, 2);
  const owner = both.find((o) => board.subarray(1, 5).equals(u32(o.index)));
  must(owner || board.length === 0, "an amendment has another office's board");
  return both.flatMap((o) => (o === owner ? openBoard(m, o, board).keys : o.officials));
}

/**
 * @param {Manifest} m
 * @param {Reader} r
 * @returns {Amendment | import("./cutoffs.js").Cutoff}
 */
function readAmendment(m, r) {
  const start = r.offset;
  const [office, server] = [m.offices[r.u16()], r.u8()];
  if (office && server === cutoffServer) return readCutoff(m, office, r);
  const [dated, key] = [r.u64(), readReplica(r)];
  const body = r.since(start);
  const message = digest(m.hash, "amendment", body);
  const frozen = office && [...office.replicas, ...office.doors][server];
  must(frozen && dated <= lastSecond, "an amendment names no server, or no date");
  must(!m.offices.some((o) => [...o.replicas, ...o.doors].some((other) => other.equals(key))), "an amendment names a key of the manifest");
  must(signed(frozen, message, r.take(64)) && signed(key, message, r.take(64)), "its server has not signed an amendment with both keys");
  const signatures = readSeats(r);
  const board = r.bytes();
  const officials = amenders(m, office, board);
  for (const { seat, signature } of signatures) {
    const official = officials[seat];
    must(official && officials.findIndex((other) => other.equals(official)) === seat, "an amendment names an official wrongly");
    must(signed(official, message, signature), "an official's signature of an amendment is false");
  }
  must(signatures.length === 2 && ascending(signatures.map((s) => s.seat)), "an amendment lacks two officials' signatures in ascending order");
  return { office, server, key, body, hash: message, signers: signatures.map((s) => s.seat), board };
}

/** @type {(m: Manifest, file: Buffer) => boolean} Whether a file of amendments has a sound beginning, with another manifest's hash. */
export function isOfAnotherVote(m, file) {
  const head = Buffer.from("referendum amendments\n\x01");
  return file.subarray(0, head.length).equals(head) && !file.subarray(head.length, head.length + 32).equals(m.hash);
}

/**
 * Checks a file of amendments.
 * @param {Manifest} m
 * @param {Buffer} file
 */
export function readAmendments(m, file) {
  return decode(file, (r) => {
    r.version("referendum amendments\n");
    must(m.version >= 5 && r.take(32).equals(m.hash), "they are those of another vote");
    return r.list(() => readAmendment(m, r));
  });
}

/**
 * Gives each office its own amendments.
 * @param {Manifest} m
 * @param {ReturnType<typeof readAmendments>} listed
 */
export function amend(m, listed) {
  const amendments = listed.filter((item) => "server" in item);
  for (const amendment of amendments) (amendment.office.amendments ??= []).push(amendment);
  takeCutoffs(m, listed.filter((item) => "kept" in item));
  return amendments;
}
