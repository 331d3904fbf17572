// The voters who say that they were kept out: "Notices" in docs/formats.md.
import { digest, signed } from "./crypto.js";
import { lanesOf } from "./manifest.js";
import { parseSignedList } from "./statement.js";
import { hex, u32 } from "./wire.js";

/** @param {import("./wire.js").Reader} r */
const readNotice = (r) => ({ credential: r.take(32), lanes: r.u32(), signature: r.take(64) });

/**
 * Counts the notices of a list that are valid, and those that are not.
 * @param {import("./manifest.js").Manifest} m
 * @param {import("./manifest.js").Referendum} referendum
 * @param {import("./manifest.js").Office} office
 * @param {Buffer} file
 * @param {(credential: string) => boolean} absent Whether an eligible voter has this credential, and has neither a token nor a request in the log.
 */
export function countNotices(m, referendum, office, file, absent) {
  const lane = lanesOf(m, office).indexOf(referendum);
  const notices = parseSignedList(m, office, `referenda/${referendum.id}/kept-out`, file, readNotice);
  const sound = notices.filter(({ credential, lanes, signature }) =>
    (lanes >>> lane) & 1 && absent(hex(credential)) && signed(credential, digest(m.hash, "kept out", u32(office.index), u32(lanes), credential), signature));
  const valid = new Set(sound.map(({ credential }) => hex(credential))).size;
  return { valid, invalid: notices.length - valid };
}
