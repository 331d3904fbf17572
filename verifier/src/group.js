// The group ristretto255: "Encryption" in docs/formats.md.
import { createHash, randomBytes } from "node:crypto";
import { mulAddUnsafe, pippenger } from "@noble/curves/abstract/curve.js";
import { ristretto255, ristretto255_hasher } from "@noble/curves/ed25519.js";
import { bytesToNumberLE } from "@noble/curves/utils.js";
import { digest } from "./crypto.js";
import { must } from "./fault.js";

/** @typedef {InstanceType<typeof Point>} Point */
/** @typedef {[bigint, Point]} Term A multiple of a point. */
/** @typedef {import("./wire.js").Reader} Reader */

export const { Point } = ristretto255;
export const G = Point.BASE;

/** @param {Buffer} bytes It gives nothing if they are no point's encoding. */
export function pointOf(bytes) {
  try {
    return Point.fromBytes(bytes);
  } catch {
    return undefined;
  }
}

/** @param {Reader} r */
export function readPoint(r) {
  const point = pointOf(r.take(32));
  must(point, "a point is malformed");
  return point;
}

/** @param {Point} point */
export const pointBytes = (point) => Buffer.from(point.toBytes());

/** @param {Reader} r */
export function readNumber(r) {
  const n = bytesToNumberLE(r.take(32));
  must(n < Point.Fn.ORDER, "a number is not below the group's order");
  return n;
}

/** @param {Buffer} hash */
export const numberOf = (hash) => bytesToNumberLE(hash) % 2n ** 252n;

/** @type {(...args: Parameters<typeof digest>) => bigint} The labelled hash N. */
export const challenge = (...args) => numberOf(digest(...args));

/** A weight under which a false equation cancels against others once in 2¹²⁸. */
export const randomWeight = () => bytesToNumberLE(randomBytes(16));

/** @param {Buffer | string} label */
export const derivePoint = (label) =>
  /** @type {Point} */ (ristretto255_hasher.deriveToCurve?.(createHash("sha512").update(label).digest()));

/**
 * Adds up multiples. Their numbers may be negative or unreduced, and a point may stand in many of them.
 * @param {Term[]} terms
 * @returns {Point}
 */
export function combine(terms) {
  /** @type {Map<Point, bigint>} */
  const merged = new Map();
  for (const [n, point] of terms) merged.set(point, (merged.get(point) ?? 0n) + n);
  const numbers = [...merged.values()].map((n) => Point.Fn.create(n));
  return (merged.size < 512 ? mulAddUnsafe : pippenger)(Point, [...merged.keys()], numbers);
}
