// The header of a run of version 2, and what its positions signed: shuffle/STORED.md.
import { digest } from "../crypto.js";
import { must } from "../fault.js";
import { checksumWidth, VectorSum } from "../field.js";
import { lanesOf } from "../manifest.js";
import { signedByCredential } from "../request.js";
import { lanesIn, readExchangeKey, readLanes, readRelayed } from "../roster.js";
import { readSeeds, TwoRounds } from "../v1/ring.js";
import { u16 } from "../wire.js";

/** @typedef {import("../wire.js").Reader} Reader */
/** @typedef {ReturnType<Run["readVector"]>} Vector */
/** @typedef {{position: number, hash: Buffer, vector?: Vector}} Row A position that committed. Only a member has a vector. */

export class Run extends TwoRounds {
  /**
   * Reads a roster's header.
   * @param {import("../manifest.js").Manifest} m
   * @param {import("../manifest.js").Office} office
   * @param {Reader} r
   */
  constructor(m, office, r) {
    const start = r.offset;
    const [, lanes, size] = [r.take(8), readLanes(r, m, office), r.u16()];
    const [escrow, mix] = [readExchangeKey(r), readExchangeKey(r)];
    const vouched = { purpose: "run keys", body: Buffer.concat([escrow, mix]), ...readRelayed(r) };
    const padsHash = r.take(32);
    super(m, office, r.since(start), size);
    this.m = m;
    this.office = office;
    this.lanes = lanes;
    this.escrow = escrow;
    this.vouched = vouched;
    this.padsHash = padsHash;
    this.referenda = lanesOf(m, office);
    this.dataLength = lanes.length * (size + 1 + checksumWidth) * 16;
  }

  emptySum() {
    return new VectorSum(this.lanes.length, this.size + 1 + checksumWidth);
  }

  /**
   * Reads a row for each position that committed, and checks each member's signature.
   * @template T
   * @param {Reader} r
   * @param {(row: Row, missing: number[]) => T} readRest Reads the end of a row, given the position's missing neighbours.
   */
  readRows(r, readRest) {
    const [committed, members] = this.readAttendance(r);
    const rows = [...committed].map((position) => {
      const gone = this.neighbours(position).filter((neighbour) => !members.has(neighbour));
      const hash = r.take(32);
      const vector = members.has(position) ? this.readVector(r, gone.filter((neighbour) => !committed.has(neighbour))) : undefined;
      return { position, hash, vector, ...readRest({ position, hash, vector }, gone.filter((neighbour) => committed.has(neighbour))) };
    });
    const listHash = this.listHash(new Map(rows.map(({ position, hash }) => [position, hash])));
    for (const { position, hash, vector } of rows) {
      if (!vector) continue;
      const request = { ...vector, rest: this.restOf(position, listHash, hash, vector) };
      must(signedByCredential(this.m, this.office, request), `the signature of the member at position ${position} is false`);
    }
    return { rows, members };
  }

  /**
   * Reads all that a member signed but its data.
   * @param {Reader} r
   * @param {number[]} absent Its neighbours who never committed.
   */
  readVector(r, absent) {
    const [credential, lanes, contents, depositHash] = [r.take(32), r.u32(), r.take(32), r.take(32)];
    must(lanes !== 0 && lanesIn(lanes).every((lane) => this.lanes.includes(lane)), "a member's lanes are not among the run's");
    return { credential, lanes, contents, depositHash, given: readSeeds(r, absent), signature: r.take(64) };
  }

  /**
   * @param {Reader} r
   * @param {Row} row of a member
   */
  readData(r, { position, hash }) {
    const data = r.take(this.dataLength);
    must(this.vectorHash(position, data).equals(hash), `the member at position ${position} committed to other data`);
    return data;
  }

  /**
   * The rest of the request that a member signs.
   * @param {number} position
   * @param {Buffer} listHash
   * @param {Buffer} vectorHash
   * @param {{contents: Buffer, depositHash: Buffer, given: {values: () => Iterable<Buffer>}}} vector
   */
  restOf(position, listHash, vectorHash, { contents, depositHash, given }) {
    return digest(this.id, "vector", u16(position), listHash, vectorHash, contents, depositHash, ...given.values());
  }
}
