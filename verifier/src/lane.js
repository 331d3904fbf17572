// What the transcript of a mixed batch shows by itself: "Lanes", "Batches" and "Transcripts" in docs/lodging.md.
import { digest } from "./crypto.js";
import { allHold, readEncrypted } from "./encrypted.js";
import { about, holds, must } from "./fault.js";
import { pointBytes } from "./group.js";
import { scopeOf } from "./key.js";
import { between } from "./lists.js";
import { lanesOf } from "./manifest.js";
import { checkMix, readMix } from "./mix.js";
import { Layer, nobody, overhead, stubOf } from "./parcel.js";
import { signedByCredential } from "./request.js";
import { decode } from "./wire.js";

/** @typedef {import("./wire.js").Reader} Reader */
/** @typedef {ReturnType<typeof readTranscript>} Transcript */

/** @param {Reader} r */
export function readBatch(r) {
  const start = r.offset;
  const [first, members] = [r.u32(), r.list(() => ({ credential: r.take(32), stub: r.take(64), signature: r.take(64) }))];
  return { batch: r.since(start), first, members };
}

/** @param {Reader} r */
export function readTranscript(r) {
  r.version();
  return { ...readBatch(r), deposits: readMix(r), repeats: r.list(() => ({ index: r.u16(), first: r.u32() })), envelopes: readMix(r) };
}

/** One referendum at one office, under one key set. */
export class Lane {
  /**
   * @param {import("./manifest.js").Manifest} m
   * @param {import("./manifest.js").Referendum} referendum
   * @param {import("./manifest.js").Office} office
   * @param {import("./opening.js").KeySet} keySet
   */
  constructor(m, referendum, office, keySet) {
    const { id, points } = keySet.keyIn(referendum);
    const [own, held] = keySet.lodgingKeys;
    const ballotSize = 32 * (2 * points.length + 5);
    this.m = m;
    this.office = office;
    this.lanes = 2 ** lanesOf(m, office).indexOf(referendum);
    this.ballotKey = { id: digest(id, "lodged key"), points };
    this.id = digest(scopeOf(m, office, referendum), "lodging lane", keySet.hash, this.ballotKey.id, pointBytes(own), pointBytes(held));
    this.envelopes = new Layer(digest(this.id, "envelopes"), own, ballotSize, (ballot) => ballot);
    this.deposits = new Layer(digest(this.id, "deposits"), held, ballotSize + overhead, stubOf);
  }

  /** @param {Buffer} batch Its encoding. */
  idOf(batch) {
    return digest(this.id, "lodging batch", batch);
  }

  /**
   * Checks the members and both mixes, and gives the true ballots.
   * @param {Transcript} transcript
   * @param {Buffer[]} fresh The faces of the holder's mix that the office had to open.
   */
  check({ batch, members, deposits, envelopes }, fresh) {
    const { m, office, lanes } = this;
    must(between(members.length, m.floor, m.batch + m.floor - 1), "the batch is below the floor, or too large");
    members.forEach(({ credential, stub, signature }, i) => {
      must(i === 0 || members[i - 1].credential.compare(credential) < 0, `member ${i} is out of order, or stands twice`);
      const request = { credential, lanes, rest: digest(this.id, "lodgement", stub), signature };
      must(signedByCredential(m, office, request), `the signature of member ${i} is false`);
    });
    const id = this.idOf(batch);
    about("the holder's mix", () => checkMix(this.deposits, id, members.map(({ credential, stub }) => ({ owner: credential, stub })), deposits));
    about("the office's mix", () => checkMix(this.envelopes, id, fresh.map((stub) => ({ owner: nobody, stub })), envelopes));
    return this.allTrue(envelopes.faces) ? envelopes.faces : envelopes.faces.filter((ballot) => this.allTrue([ballot]));
  }

  /** @param {Buffer[]} ballots */
  allTrue(ballots) {
    return holds(() => allHold(ballots.flatMap((ballot) => decode(ballot, (r) => readEncrypted(r, this.ballotKey)).equations)));
  }
}
