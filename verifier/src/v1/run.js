// The header of a run of version 1, as releases up to 0.5.0 held them.
import { digest } from "../crypto.js";
import { must } from "../fault.js";
import { VectorSum } from "../field.js";
import { ascending, between, times } from "../lists.js";
import { within } from "../manifest.js";
import { u16 } from "../wire.js";
import { TwoRounds } from "./ring.js";

export class Run extends TwoRounds {
  /**
   * Reads a roster's header.
   * @param {import("../manifest.js").Manifest} m
   * @param {import("../manifest.js").Office} office
   * @param {import("../wire.js").Reader} r
   */
  constructor(m, office, r) {
    const start = r.offset;
    const [term, lanes, pace, size, root] = [r.take(8), times(r.u8(), () => r.u32()), r.u16(), r.u16(), r.take(32)];
    super(m, office, r.since(start), size);
    this.term = term;
    this.lanes = lanes;
    this.root = root;
    this.dataLength = lanes.length * (size + 1) * 16;
    must(between(lanes.length, 1, 32) && ascending(lanes), "the lanes are malformed");
    for (const lane of lanes) {
      must(m.referenda[lane] && within(office, m.referenda[lane].district), "a lane is no referendum of the office");
    }
    must(pace <= 60000, "the pace is out of range");
  }

  /**
   * @param {number} position
   * @param {Buffer} listHash
   * @param {Buffer} vectorHash
   * @param {Iterable<Buffer>} given
   */
  vectorDigest(position, listHash, vectorHash, given) {
    return digest(this.id, "vector", u16(position), listHash, vectorHash, ...given);
  }

  emptySum() {
    return new VectorSum(this.lanes.length, this.size + 1);
  }
}
