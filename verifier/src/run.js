// What transcripts and blame evidence share: the ring, the header and the hashes of docs/shuffle.md.
import { digest } from "./crypto.js";
import { must } from "./fault.js";
import { VectorSum } from "./field.js";
import { ascending, between, times } from "./lists.js";
import { largestBatch, within } from "./manifest.js";
import { u16, u32 } from "./wire.js";

/** @typedef {import("./wire.js").Reader} Reader */

const reach = 12;

export class Run {
  /**
   * Reads a roster's header.
   * @param {import("./manifest.js").Manifest} m
   * @param {import("./manifest.js").Office} office
   * @param {Reader} r
   */
  constructor(m, office, r) {
    const start = r.offset;
    this.term = r.take(8);
    this.lanes = times(r.u8(), () => r.u32());
    const pace = r.u16();
    this.size = r.u16();
    this.root = r.take(32);
    this.id = Buffer.concat([this.term, digest(m.hash, "roster", u32(office.index), r.since(start))], 32);
    this.dataLength = this.lanes.length * (this.size + 1) * 16;
    must(between(this.lanes.length, 1, 32) && ascending(this.lanes), "the lanes are malformed");
    for (const lane of this.lanes) {
      must(m.referenda[lane] && within(office, m.referenda[lane].district), "a lane is no referendum of the office");
    }
    must(pace <= 60000, "the pace is out of range");
    must(between(this.size, m.floor, largestBatch), "the ring is below the floor, or too large");
  }

  /**
   * A place's neighbours, by slot.
   * @param {number} place
   */
  neighbours(place) {
    const around = times(2 * reach + 1, (i) => (place + i - reach + this.size) % this.size);
    return [...new Set(around)].filter((other) => other !== place).sort((a, b) => a - b);
  }

  /** @param {Set<number>} places */
  staysConnected(places) {
    const held = (/** @type {number} */ from) => times(reach, (i) => (from + i) % this.size).filter((at) => places.has(at));
    return times(this.size, held).every((stretch) => stretch.length >= 4);
  }

  /**
   * Reads a set of places, which then iterates in ascending order.
   * @param {Reader} r
   */
  readPlaces(r) {
    must(r.u16() === this.size, "a set is of another ring");
    const bits = r.take(Math.ceil(this.size / 8));
    const places = times(8 * bits.length, (i) => i).filter((i) => (bits[i >> 3] >> (i % 8)) & 1);
    must(places.every((place) => place < this.size), "a set has a place beyond the ring");
    return new Set(places);
  }

  /** @param {Iterable<number>} places */
  placesBytes(places) {
    const bits = Buffer.alloc(Math.ceil(this.size / 8));
    for (const place of places) bits[place >> 3] |= 1 << (place % 8);
    return Buffer.concat([u16(this.size), bits]);
  }

  /**
   * @param {number} place
   * @param {Buffer} data
   */
  vectorHash(place, data) {
    return digest(this.id, "vector hash", u16(place), data);
  }

  /** @param {Map<number, Buffer>} vectorHashes of the committed places, ascending */
  listHash(vectorHashes) {
    const commitments = digest(this.id, "commitments", ...vectorHashes.values());
    return digest(this.id, "list hash", this.placesBytes(vectorHashes.keys()), commitments);
  }

  /**
   * @param {number} place
   * @param {Buffer} listHash
   * @param {Buffer} vectorHash
   * @param {Iterable<Buffer>} given
   */
  vectorDigest(place, listHash, vectorHash, given) {
    return digest(this.id, "vector", u16(place), listHash, vectorHash, ...given);
  }

  emptySum() {
    return new VectorSum(this.lanes.length, this.size + 1);
  }
}

/**
 * Reads one seed for each of these neighbours.
 * @param {Reader} r
 * @param {number[]} neighbours
 */
export const readSeeds = (r, neighbours) => new Map(neighbours.map((neighbour) => [neighbour, r.take(32)]));
