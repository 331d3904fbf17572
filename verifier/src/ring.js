// What all transcripts and blame evidence share: the ring and its hashes, from docs/shuffle.md.
import { digest } from "./crypto.js";
import { must } from "./fault.js";
import { between, times } from "./lists.js";
import { u16, u32 } from "./wire.js";

/** @typedef {import("./wire.js").Reader} Reader */

const reach = 12;

export class Ring {
  /**
   * @param {import("./manifest.js").Manifest} m
   * @param {import("./manifest.js").Office} office
   * @param {Buffer} header of the roster, which starts with the term
   * @param {number} size
   */
  constructor(m, office, header, size) {
    must(between(size, m.floor, m.largest), "the ring is below the floor, or too large");
    this.id = Buffer.concat([header.subarray(0, 8), digest(m.hash, "roster", u32(office.index), header)], 32);
    this.size = size;
  }

  /**
   * A position's neighbours, by slot.
   * @param {number} position
   */
  neighbours(position) {
    const around = times(2 * reach + 1, (i) => (position + i - reach + this.size) % this.size);
    return [...new Set(around)].filter((other) => other !== position).sort((a, b) => a - b);
  }

  /** @param {Set<number>} positions */
  staysConnected(positions) {
    const held = (/** @type {number} */ from) => times(reach, (i) => (from + i) % this.size).filter((at) => positions.has(at));
    return times(this.size, held).every((stretch) => stretch.length >= 4);
  }

  /**
   * Reads a set of positions, which then iterates in ascending order.
   * @param {Reader} r
   */
  readPositions(r) {
    must(r.u16() === this.size, "a set is of another ring");
    const bits = r.take(Math.ceil(this.size / 8));
    const positions = times(8 * bits.length, (i) => i).filter((i) => (bits[i >> 3] >> (i % 8)) & 1);
    must(positions.every((position) => position < this.size), "a set has a position beyond the ring");
    return new Set(positions);
  }

  /** @param {Iterable<number>} positions */
  positionsBytes(positions) {
    const bits = Buffer.alloc(Math.ceil(this.size / 8));
    for (const position of positions) bits[position >> 3] |= 1 << (position % 8);
    return Buffer.concat([u16(this.size), bits]);
  }

  /**
   * @param {number} a
   * @param {number} b
   * @param {Buffer} agreed by their pad keys
   */
  padSeed(a, b, agreed) {
    return digest(this.id, "pad seed", u16(Math.min(a, b)), u16(Math.max(a, b)), agreed);
  }

  /**
   * @param {Set<number>} members
   * @param {number} floor
   */
  checkCrowd(members, floor) {
    must(members.size >= floor, "the members are fewer than the floor");
    must(this.staysConnected(members), "the members are no crowd");
  }
}
