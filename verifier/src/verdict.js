// Compares an office's verdict on a jammed run with what its evidence proves.
import { judge } from "./blame.js";
import { sha256 } from "./crypto.js";
import { must } from "./fault.js";
import { runVersionOf } from "./manifest.js";
import { offences } from "./offences.js";
import { judge as judgeV1 } from "./v1/blame.js";
import { judge as judgeV2 } from "./v2/blame.js";
import { decode, hex } from "./wire.js";

/** @typedef {{run: Buffer, positions: {credential: Buffer, offence: number}[]}} Judgement It has at least the cheats, by ascending position. */

/**
 * Reads an item of an office's list of verdicts.
 * @param {import("./wire.js").Reader} list
 */
export function readVerdict(list) {
  return decode(list.bytes(), (r) => {
    r.version();
    const run = r.take(32);
    must(r.u8() === 4, "an outcome is no verdict");
    return { run, evidence: r.take(32), cheats: r.list(() => `${hex(r.take(32))} ${r.u8()}`) };
  });
}

/**
 * @param {import("./manifest.js").Manifest} m
 * @param {import("./manifest.js").Office} office
 * @param {ReturnType<typeof readVerdict>} verdict
 * @param {Buffer} file
 */
export function checkBlame(m, office, verdict, file) {
  must(sha256(file).equals(verdict.evidence), "it is not the verdict's evidence");
  must(file[0] === runVersionOf(m), "its version is not valid under this manifest");
  const { run, positions } = [judgeV1, judgeV2, judge][file[0] - 1](m, office, file);
  must(run.equals(verdict.run), "it is the evidence of another run");
  const cheats = positions.filter(({ offence }) => offence !== offences.none).map(({ credential, offence }) => `${hex(credential)} ${offence}`);
  must(cheats.join() === verdict.cheats.join(), "it does not prove exactly the cheats that the verdict names");
}
