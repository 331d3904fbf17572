// What the runs of versions 1 and 2 share, since both took two rounds: shuffle/STORED.md.
import { digest } from "../crypto.js";
import { must } from "../fault.js";
import { Ring } from "../ring.js";
import { u16 } from "../wire.js";

/** @typedef {import("../wire.js").Reader} Reader */

export class TwoRounds extends Ring {
  /**
   * @param {number} position
   * @param {Buffer} data
   */
  vectorHash(position, data) {
    return digest(this.id, "vector hash", u16(position), data);
  }

  /** @param {Map<number, Buffer>} vectorHashes of the committed positions, ascending */
  listHash(vectorHashes) {
    const commitments = digest(this.id, "commitments", ...vectorHashes.values());
    return digest(this.id, "list hash", this.positionsBytes(vectorHashes.keys()), commitments);
  }

  /**
   * Reads who committed, and who of those sent a vector.
   * @param {Reader} r
   */
  readAttendance(r) {
    const [committed, members] = [this.readPositions(r), this.readPositions(r)];
    must([...members].every((position) => committed.has(position)), "a member is not committed");
    return [committed, members];
  }
}

/**
 * Reads one seed for each of these neighbours.
 * @param {Reader} r
 * @param {number[]} neighbours
 */
export const readSeeds = (r, neighbours) => new Map(neighbours.map((neighbour) => [neighbour, r.take(32)]));
