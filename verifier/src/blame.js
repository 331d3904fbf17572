// Judges a jammed run again from its evidence, and refuses any that is not sound: "Blame" in docs/shuffle.md.
import { agree, importSecret, publicOf } from "./crypto.js";
import { must } from "./fault.js";
import { pointBytes } from "./group.js";
import { offences } from "./offences.js";
import { parseRoster } from "./roster.js";
import { Run } from "./run.js";
import { addPad, commitmentTo, entriesOf, entrySize, isSlip, slipWidth } from "./slip.js";
import { decode } from "./wire.js";

/** @typedef {ReturnType<typeof readTail> & {position: number, credential: Buffer, own: Map<number, Buffer>}} Member */

/**
 * @param {import("./manifest.js").Manifest} m
 * @param {import("./manifest.js").Office} office
 * @param {Buffer} file
 * @returns {import("./verdict.js").Judgement}
 */
export function judge(m, office, file) {
  const { run, pads, members } = decode(file, (r) => {
    r.version("", 3);
    const roster = parseRoster(Run, m, office, r.bytes());
    return { ...roster, members: roster.run.readTable(r, (own) => readTail(r, roster.run, own)) };
  });
  const bare = members.map((member) => ({ ...member, slips: slipsOf(run, pads, member) }));
  const jammers = bare.filter(({ slips, envelopes }) => !slips.every(({ lane, slip }) => isHonest(slip, envelopes.get(lane))));
  const [cheats, offence] =
    jammers.length > 0
      ? [jammers, offences.wrongVector]
      : [bare.filter(({ slips, own }) => !slips.every(({ lane, slip }) => opens(slip, own.get(lane)))), offences.wrongCommitment];
  return { run: run.id, positions: cheats.map(({ credential }) => ({ credential, offence })) };
}

/**
 * @param {import("./wire.js").Reader} r
 * @param {Run} run
 * @param {number[]} own The member's lanes.
 */
function readTail(r, run, own) {
  const [vector, depositHash] = [r.take(run.lanes.length * slipWidth(run.m) * entrySize), r.take(32)];
  const start = r.offset;
  const [secret, envelopes] = [r.take(32), new Map(own.map((lane) => [lane, r.take(32)]))];
  return { vector, secret, envelopes, said: run.said(vector, r.since(start), depositHash) };
}

/**
 * What a member's vector has in each lane of the run, without its pads.
 * @param {Run} run
 * @param {Buffer[]} pads The roster's keys.
 * @param {Member} member
 */
function slipsOf(run, pads, { position, secret, vector }) {
  const padKey = importSecret("X25519", secret);
  must(publicOf(padKey).equals(pads[position]), `the opening at position ${position} lacks the secret of its pad key`);
  let entries = entriesOf(vector);
  for (const neighbour of run.neighbours(position)) {
    entries = addPad(entries, run.padSeed(position, neighbour, agree(padKey, pads[neighbour])), position < neighbour ? -1n : 1n);
  }
  const width = slipWidth(run.m);
  return run.lanes.map((lane, i) => ({ lane, slip: entries.slice(i * width, (i + 1) * width) }));
}

/** @type {(slip: bigint[], envelope: Buffer | undefined) => boolean} A member has no envelope in a lane that is not its own. */
const isHonest = (slip, envelope) => (envelope ? isSlip(slip, envelope) : slip.every((entry) => entry === 0n));

/** @type {(slip: bigint[], commitment: Buffer | undefined) => boolean} */
const opens = (slip, commitment) => !commitment || pointBytes(commitmentTo(slip)).equals(commitment);
