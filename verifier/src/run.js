// The header of a run, and its table. Transcripts and blame evidence both hold these: docs/shuffle.md.
import { digest } from "./crypto.js";
import { must } from "./fault.js";
import { times } from "./lists.js";
import { lanesOf } from "./manifest.js";
import { signedByCredential } from "./request.js";
import { Ring } from "./ring.js";
import { readExchangeKey, readLanes, readRelayed } from "./roster.js";
import { u16 } from "./wire.js";

/** @typedef {import("./wire.js").Reader} Reader */

export class Run extends Ring {
  /**
   * Reads a roster's header.
   * @param {import("./manifest.js").Manifest} m
   * @param {import("./manifest.js").Office} office
   * @param {Reader} r
   */
  constructor(m, office, r) {
    const start = r.offset;
    const [, lanes, size] = [r.take(8), readLanes(r, m, office), r.u16()];
    const vouched = { purpose: "run key", body: readExchangeKey(r), ...readRelayed(r) };
    const [keySet, padsHash, promisesHash] = times(3, () => r.take(32));
    super(m, office, r.since(start), size);
    this.m = m;
    this.office = office;
    this.lanes = lanes;
    this.vouched = vouched;
    this.keySet = keySet;
    this.padsHash = padsHash;
    this.promisesHash = promisesHash;
    this.referenda = lanesOf(m, office);
  }

  /**
   * Gives the members, if the table stands.
   * @template {{said: Buffer}} T
   * @param {Reader} r
   * @param {(own: number[]) => T} readTail It is given the member's lanes.
   */
  readTable(r, readTail) {
    const positions = this.readPositions(r);
    const members = [];
    const promises = [];
    for (let position = 0; position < this.size; position++) {
      const member = positions.has(position) ? this.readMember(r, position, readTail) : undefined;
      promises.push(member?.promise ?? r.take(32));
      if (member) members.push(member);
    }
    must(digest(this.m.hash, "promises", ...promises).equals(this.promisesHash), "the promises are not the header's");
    return members;
  }

  /**
   * @template {{said: Buffer}} T
   * @param {Reader} r
   * @param {number} position
   * @param {(own: number[]) => T} readTail
   */
  readMember(r, position, readTail) {
    const { m, office } = this;
    const start = r.offset;
    const credential = r.take(32);
    const commitments = new Map(readLanes(r, m, office).map((lane) => [lane, r.take(32)]));
    const promise = digest(m.hash, "promise", r.since(start));
    const own = readLanes(r, m, office);
    must(own.every((lane) => commitments.has(lane) && this.lanes.includes(lane)), "a member's lanes are not among its promised and the run's");
    const signature = r.take(64);
    const tail = readTail(own);
    const request = { credential, lanes: own.reduce((bits, lane) => bits + 2 ** lane, 0), rest: this.restOf(position, promise, tail.said), signature };
    must(signedByCredential(m, office, request), `the signature of the member at position ${position} is false`);
    return { position, credential, promise, own: new Map([...commitments].filter(([lane]) => own.includes(lane))), ...tail };
  }

  /**
   * The rest of the request that a member signs.
   * @param {number} position
   * @param {Buffer} promise
   * @param {Buffer} said
   */
  restOf(position, promise, said) {
    return digest(this.id, "answer", u16(position), promise, said);
  }

  /**
   * @param {Buffer} vector
   * @param {Buffer} opening
   * @param {Buffer} depositHash
   */
  said(vector, opening, depositHash) {
    return digest(this.id, "said", digest(this.id, "vector hash", vector), digest(this.id, "contents", opening), depositHash);
  }

  /**
   * What the relay signs of a run that it mixed.
   * @param {Iterable<number>} members
   * @param {Buffer} sums
   */
  mixed(members, sums) {
    return Buffer.concat([this.id, this.positionsBytes(members), digest(this.id, "sums", sums)]);
  }
}
