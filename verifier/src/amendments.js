// The keys that servers were given in mid-vote: "Amendments" in docs/manifest.md.
import { digest, signed } from "./crypto.js";
import { must } from "./fault.js";
import { ascending } from "./lists.js";
import { readReplica } from "./manifest.js";
import { decode } from "./wire.js";

/** @typedef {import("./manifest.js").Manifest} Manifest */
/** @typedef {import("./manifest.js").Office} Office */
/** @typedef {import("./wire.js").Reader} Reader */

const lastSecond = Date.UTC(2200, 0) / 1000 - 1;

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
  const officials = [...office.officials, ...(office.path[1]?.officials ?? [])];
  const signers = r.list(() => {
    const position = r.u8();
    const official = officials[position];
    must(official && officials.findIndex((other) => other.equals(official)) === position, "an amendment names an official wrongly");
    must(signed(official, message, r.take(64)), "an official's signature of an amendment is false");
    return position;
  });
  must(signers.length === 2 && ascending(signers), "an amendment lacks two officials' signatures in ascending order");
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
