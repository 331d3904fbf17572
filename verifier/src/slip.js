// A voter's slips, their pads and their commitments: docs/shuffle.md.
import { interleavedMSMUnsafe } from "@noble/curves/abstract/curve.js";
import { checksumWidth, isChecksum, isPowers, p, stream, u128 } from "./field.js";
import { derivePoint, Point } from "./group.js";
import { times } from "./lists.js";
import { u16 } from "./wire.js";

export const entrySize = 17;
const blindWidth = 3;

/** @param {{largest: number}} m */
export const slipWidth = (m) => blindWidth + checksumWidth + m.largest + 1;

/** @param {bigint[]} slip Or a sum of slips. */
export const powersOf = (slip) => slip.slice(blindWidth + checksumWidth);

/** @param {Buffer} data */
export const entriesOf = (data) => times(data.length / entrySize, (i) => (BigInt(data[entrySize * i]) << 128n) | u128(data, entrySize * i + 1));

/**
 * @param {bigint[]} entries
 * @param {Buffer} seed
 * @param {bigint} sign
 */
export function addPad(entries, seed, sign) {
  const pad = entriesOf(stream(seed, entrySize * entries.length));
  return entries.map((entry, i) => BigInt.asUintN(8 * entrySize, entry + sign * pad[i]));
}

/**
 * @param {bigint[]} slip
 * @param {Buffer} envelope Its hash.
 */
export const isSlip = (slip, envelope) =>
  slip.every((entry) => entry < p) && isChecksum(slip.slice(blindWidth, blindWidth + checksumWidth), envelope) && isPowers(powersOf(slip));

/** @type {Map<number, (slip: bigint[]) => import("./group.js").Point>} By width, with tables of the generators. */
const committers = new Map();

/** @param {bigint[]} slip Or a sum of slips. */
export function commitmentTo(slip) {
  const generator = (/** @type {number} */ k) => derivePoint(Buffer.concat([Buffer.from("referendum/1 generator\0"), u16(k)]));
  const commit = committers.get(slip.length) ?? interleavedMSMUnsafe(Point, times(slip.length, generator), 7);
  committers.set(slip.length, commit);
  return commit(slip);
}
