// Counts the entries of a sealed log: "Sealed log" in docs/formats.md.
import { choicesOf, readBallot, signedByToken } from "./ballot.js";
import { atEntry, must } from "./fault.js";
import { isRoot, readElement, tagOf } from "./field.js";
import { between, times } from "./lists.js";
import { lanesOf } from "./manifest.js";
import { Orders } from "./orders.js";
import { readRequest, signedByCredential } from "./request.js";
import { decode, hex } from "./wire.js";

/** @typedef {import("./manifest.js").Manifest} Manifest */
/** @typedef {import("./manifest.js").Referendum} Referendum */
/** @typedef {import("./manifest.js").Office} Office */
/** @typedef {import("./manifest.js").Roll} Roll */
/** @typedef {import("./wire.js").Reader} Reader */
/** @typedef {(run: Buffer) => import("./transcript.js").Issue} Issues Gives a run's checked transcript. */

export const kinds = { batch: 1, ballot: 2, order: 3, request: 4 };

/**
 * @param {Manifest} m
 * @param {Referendum} referendum
 * @param {Office} office
 * @param {Roll} roll
 * @param {Buffer[]} entries
 * @param {Issues} issueOf
 */
export function countLog(m, referendum, office, roll, entries, issueOf) {
  const count = new Count(m, referendum, office, roll, issueOf);
  entries.forEach((entry, index) => atEntry(index, () => decode(entry, (r) => count.add(r))));
  const { voters, orders, counts, noAnswer, notServed } = count;
  for (const voter of voters) must(orders.entitled(voter), `voter ${voter} of the roll has a token, but is cancelled or in the reserve`);
  return { total: { tokens: voters.size, counts, noAnswer, notServed }, changes: orders.changes };
}

class Count {
  /** @type {{run: Buffer, polynomial: bigint[], lastTag: bigint} | undefined} */
  batch;
  /** @type {Set<number>} The roll indexes that have had a token. */
  voters = new Set();
  noAnswer = 0;
  notServed = 0;
  lastKind = kinds.batch;
  lastRequest = "";

  /**
   * @param {Manifest} m
   * @param {Referendum} referendum
   * @param {Office} office
   * @param {Roll} roll
   * @param {Issues} issueOf
   */
  constructor(m, referendum, office, roll, issueOf) {
    this.m = m;
    this.referendum = referendum;
    this.office = office;
    this.roll = roll;
    this.orders = new Orders(m, referendum, office, roll);
    this.issueOf = issueOf;
    this.counts = referendum.options.map(() => 0);
  }

  /** @param {Reader} r */
  add(r) {
    r.version();
    const kind = r.u8();
    must(between(kind, kinds.batch, this.m.version >= 3 ? kinds.request : kinds.ballot), "its kind is unknown");
    must(kind >= this.lastKind || this.lastKind === kinds.ballot, "its kind is out of order");
    this.lastKind = kind;
    if (kind === kinds.batch) this.addBatch(r);
    else if (kind === kinds.ballot) this.addBallot(r);
    else if (kind === kinds.order) this.orders.add(r.bytes());
    else this.addRequest(r);
  }

  /** @param {Reader} r */
  addRequest(r) {
    const request = readRequest(r);
    const credential = hex(request.credential);
    const voter = this.roll.get(credential);
    const lane = lanesOf(this.m, this.office).indexOf(this.referendum);
    must(credential > this.lastRequest, "the request is out of order, or stands twice");
    must(voter !== undefined && this.orders.entitled(voter), "the request is not an eligible voter's");
    must((request.lanes >>> lane) & 1, "the request is not for this referendum");
    must(!this.voters.has(voter), "the request is of a voter who has a token");
    must(signedByCredential(this.m, this.office, request), "the request's signature is false");
    this.lastRequest = credential;
    this.notServed++;
  }

  /** @param {Reader} r */
  addBatch(r) {
    const [run, hash] = [r.take(32), r.take(32)];
    const polynomial = times(r.u16(), () => readElement(r));
    must(!this.batch || this.batch.run.compare(run) < 0, "the batch is out of order, or stands twice");
    must(polynomial.length >= this.m.floor, "the batch is below the floor");
    const issue = this.issueOf(run);
    must(issue.hash.equals(hash) && issue.run.equals(run), "the transcript is not the batch's");
    const lane = issue.lanes.get(this.referendum.index);
    must(lane && lane.polynomial.join() === polynomial.join(), "the transcript gives other tokens");
    for (const voter of lane.voters) {
      must(!this.voters.has(voter), `voter ${voter} of the roll is in two batches`);
      this.voters.add(voter);
    }
    this.batch = { run, polynomial, lastTag: -1n };
  }

  /** @param {Reader} r */
  addBallot(r) {
    const ballot = readBallot(r);
    const { run, referendum, token, choice } = ballot;
    const { batch } = this;
    must(batch?.run.equals(run), "the ballot does not follow its batch");
    must(referendum === this.referendum.index, "the ballot is of another referendum");
    must(choice < choicesOf(this.m, this.counts.length), "the choice is no option");
    const tag = tagOf(run, referendum, token);
    must(batch && isRoot(batch.polynomial, tag), "the batch did not issue the token");
    must(tag !== batch.lastTag, "the token is counted twice");
    must(tag > batch.lastTag, "the ballot is out of order");
    must(signedByToken(this.m, this.counts.length, ballot), "the ballot's signature is false");
    batch.lastTag = tag;
    if (choice < this.counts.length) this.counts[choice]++;
    else this.noAnswer++;
  }
}
