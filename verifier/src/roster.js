// What the rosters of versions 2 and 3 share: lanes, X25519 keys, and a relay's signature.
import { digest, signed, soundExchangeKey } from "./crypto.js";
import { about, must } from "./fault.js";
import { times } from "./lists.js";
import { lanesOf } from "./manifest.js";
import { keysOf, messageOf, readStatement, signedBody } from "./statement.js";
import { decode } from "./wire.js";

/** @typedef {import("./manifest.js").Manifest} Manifest */
/** @typedef {import("./manifest.js").Office} Office */
/** @typedef {import("./wire.js").Reader} Reader */
/** @typedef {{purpose: string, body: Buffer, relay: number, signature: Buffer}} Relayed */

/** @param {number} bits */
export const lanesIn = (bits) => times(32, (lane) => lane).filter((lane) => (bits >>> lane) & 1);

/**
 * @param {Reader} r
 * @param {Manifest} m
 * @param {Office} office
 */
export function readLanes(r, m, office) {
  const [lanes, held] = [lanesIn(r.u32()), lanesOf(m, office).length];
  must(lanes.length > 0 && lanes.every((lane) => lane < held), "it has no lane, or one that is not the office's");
  return lanes;
}

/** @param {Reader} r */
export function readExchangeKey(r) {
  const key = r.take(32);
  must(soundExchangeKey(key), "an X25519 key is unsound");
  return key;
}

/** @param {Reader} r */
export const readRelayed = (r) => ({ relay: r.u8(), signature: r.take(64) });

/**
 * @param {Manifest} m
 * @param {Office} office The one that is served.
 * @param {Relayed} relayed
 */
export function signedByRelay(m, office, { purpose, body, relay, signature }) {
  const at = office.relays[relay];
  return at && keysOf(m.offices[at.office], at.replica).some((key) => signed(key, messageOf(m, office, purpose, body), signature));
}

/**
 * @template {{size: number, padsHash: Buffer, vouched: Relayed}} R
 * @param {new (m: Manifest, office: Office, r: Reader) => R} Run It reads the header.
 * @param {Manifest} m
 * @param {Office} office
 * @param {Buffer} roster
 */
export const parseRoster = (Run, m, office, roster) =>
  about("roster", () =>
    decode(roster, (r) => {
      const run = decode(signedBody(m, office, "roster", readStatement(r), 1), (header) => new Run(m, office, header));
      const pads = times(run.size, () => readExchangeKey(r));
      must(digest(m.hash, "pad keys", ...pads).equals(run.padsHash), "the pad keys are not the header's");
      must(signedByRelay(m, office, run.vouched), `no relay of the office signed the ${run.vouched.purpose}`);
      return { run, pads };
    }),
  );
