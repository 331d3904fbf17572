// The keys that servers were given in mid-vote: "Amendments" in docs/manifest.md.
import { openBoard, readSeats } from "./board.js";
import { digest, signed } from "./crypto.js";
import { must } from "./fault.js";
import { ascending } from "./lists.js";
import { readReplica } from "./manifest.js";
import { decode, u32 } from "./wire.js";

/** @typedef {import("./manifest.js").Manifest} Manifest */
/** @typedef {import("./manifest.js").Office} Office */
/** @typedef {import("./wire.js").Reader} Reader */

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
 */
function readAmendment(m, r) {
  const start = r.offset;
  const [office, server, dated, key] = [m.offices[r.u16()], r.u8(), r.u64(), readReplica(r)];
  const message = digest(m.hash, "amendment", r.since(start));
  const frozen = office && [...office.replicas, ...office.doors][server];
  must(frozen && dated <= lastSecond, "an amendment names no server, or no date");
  must(!m.offices.some((o) => [...o.replicas, ...o.doors].some((other) => other.equals(key))), "an amendment names a key of the manifest");
  must(signed(frozen, message, r.take(64)) && signed(key, message, r.take(64)), "its server has not signed an amendment with both keys");
  const signatures = readSeats(r);
  const officials = amenders(m, office, r.bytes());
  for (const { seat, signature } of signatures) {
    const official = officials[seat];
    must(official && officials.findIndex((other) => other.equals(official)) === seat, "an amendment names an official wrongly");
    must(signed(official, message, signature), "an official's signature of an amendment is false");
  }
  must(signatures.length === 2 && ascending(signatures.map((s) => s.seat)), "an amendment lacks two officials' signatures in ascending order");
  return { office, server, key };
}

/**
 * Checks a file of amendments, and gives each office its own.
 * @param {Manifest} m
 * @param {Buffer} file
 */
export function amend(m, file) {
  const amendments = decode(file, (r) => {
    r.version("referendum amendments\n");
    must(m.version >= 5 && r.take(32).equals(m.hash), "they are those of another vote");
    return r.list(() => readAmendment(m, r));
  });
  for (const { office, server, key } of amendments) (office.amendments ??= []).push({ server, key });
  return amendments;
}
