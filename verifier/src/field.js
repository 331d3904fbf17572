// Arithmetic modulo 2^127 - 1: tags, polynomials, pads and shares.
import { createCipheriv } from "node:crypto";
import { invert, mod } from "@noble/curves/abstract/modular.js";
import { digest } from "./crypto.js";
import { must } from "./fault.js";
import { times } from "./lists.js";
import { u32 } from "./wire.js";

export const p = 2n ** 127n - 1n;

/** @param {bigint} n */
export const reduce = (n) => mod(n, p);

/**
 * @param {Buffer} data
 * @param {number} offset
 */
export const u128 = (data, offset) => (data.readBigUInt64BE(offset) << 64n) | data.readBigUInt64BE(offset + 8);

/** @param {Buffer} data */
export const num = (data) => u128(data, 0) % p;

/** @param {import("./wire.js").Reader} r */
export function readElement(r) {
  const n = u128(r.take(16), 0);
  must(n < p, "an element is not below the prime");
  return n;
}

/** @param {bigint} n */
export const elementBytes = (n) => Buffer.from(n.toString(16).padStart(32, "0"), "hex");

/**
 * The tag of a plain ballot's token.
 * @param {Buffer} run
 * @param {number} referendum
 * @param {Buffer} token
 */
export const tagOf = (run, referendum, token) => num(digest(run, "tag", u32(referendum), token));

/**
 * @param {bigint[]} polynomial c1 to cm, after a leading 1
 * @param {bigint} x
 */
export const isRoot = (polynomial, x) => polynomial.reduce((value, c) => (value * x + c) % p, 1n) === 0n;

/**
 * The polynomial whose m roots have these power sums, by Newton's identities, if there is one.
 * @param {bigint[]} sums
 * @param {number} m
 */
export function polynomialOf(sums, m) {
  const c = [1n];
  for (let k = 1; k <= sums.length; k++) {
    const total = c.reduce((t, ci, i) => t + ci * sums[k - 1 - i], 0n);
    c.push(reduce(-total * invert(BigInt(k), p)));
  }
  return c.slice(m + 1).every((ck) => ck === 0n) ? c.slice(1, m + 1) : undefined;
}

/**
 * The value at x of the polynomial of least degree through the points.
 * @param {{x: bigint, y: bigint}[]} points
 * @param {bigint} x
 */
export function interpolate(points, x) {
  let value = 0n;
  for (const point of points) {
    const others = points.filter((other) => other !== point);
    const product = (/** @type {bigint} */ at) => others.reduce((t, other) => t * (at - other.x), 1n);
    value += point.y * product(x) * invert(reduce(product(point.x)), p);
  }
  return reduce(value);
}

/**
 * Whether the entries are x, x², x³ and so on.
 * @param {bigint[]} entries
 */
export const isPowers = (entries) => entries.every((entry, i) => i === 0 || entry === (entries[i - 1] * entries[0]) % p);

/**
 * @param {Buffer} seed
 * @param {number} length in bytes
 */
export const stream = (seed, length) => createCipheriv("aes-256-ctr", seed, Buffer.alloc(16)).update(Buffer.alloc(length));

export const checksumWidth = 24;

/** @param {Buffer} envelope Its hash. */
export function checksumOf(envelope) {
  const blocks = stream(envelope, 16 * checksumWidth);
  return times(checksumWidth, (i) => num(blocks.subarray(16 * i)));
}

/** @type {(entries: bigint[], envelope: Buffer) => boolean} */
export const isChecksum = (entries, envelope) => entries.join() === checksumOf(envelope).join();

/** A sum of vectors and pads of version 1 or 2. It is reduced only when it is read. */
export class VectorSum {
  /**
   * @param {number} lanes
   * @param {number} width entries in a lane
   */
  constructor(lanes, width) {
    this.width = width;
    this.entries = times(lanes * width, () => 0n);
  }

  /**
   * @param {Buffer} data
   * @param {bigint} [sign]
   */
  add(data, sign = 1n) {
    for (let i = 0; i < this.entries.length; i++) this.entries[i] += sign * u128(data, 16 * i);
  }

  /**
   * Takes out the pad that the member at a position put in for a neighbour.
   * @param {Buffer} seed
   * @param {number} position
   * @param {number} neighbour
   */
  removePad(seed, position, neighbour) {
    this.add(stream(seed, 16 * this.entries.length), position < neighbour ? -1n : 1n);
  }

  lanes() {
    const lane = (/** @type {number} */ i) => this.entries.slice(i * this.width, (i + 1) * this.width).map(reduce);
    return times(this.entries.length / this.width, lane);
  }
}
