// Counts the entries of a sealed log: "Sealed log" in docs/formats.md.
import { PlainBallots } from "./ballot.js";
import { paperKeysOf } from "./classes.js";
import { EncryptedBallots } from "./encrypted.js";
import { atEntry, must } from "./fault.js";
import { isRoot, readElement } from "./field.js";
import { between, times } from "./lists.js";
import { lanesOf } from "./manifest.js";
import { noRollChanges, Orders } from "./orders.js";
import { isMixed } from "./pool.js";
import { readRequest, signedByCredential } from "./request.js";
import { decode, hex } from "./wire.js";

/** @typedef {import("./manifest.js").Manifest} Manifest */
/** @typedef {import("./manifest.js").Referendum} Referendum */
/** @typedef {import("./manifest.js").Office} Office */
/** @typedef {import("./roll.js").Roll} Roll */
/** @typedef {import("./wire.js").Reader} Reader */
/** @typedef {(run: Buffer) => import("./transcript.js").Issue} Issues Gives a run's checked transcript. */
/** @typedef {import("./opening.js").Opening} Opening */
/** @typedef {import("./pool.js").Pool} Pool */
/**
 * A ballot of either kind.
 * @typedef {object} Cast
 * @property {Buffer} run
 * @property {number} referendum
 * @property {bigint} tag
 * @property {bigint} rank It rises within a batch.
 * @property {Buffer} [encrypted]
 * @property {(proven?: boolean) => void} count
 */

export const kinds = { batch: 1, ballot: 2, order: 3, request: 4, mixed: 5, held: 6 };

/**
 * @param {Manifest} m
 * @param {Referendum} referendum
 * @param {Office} office
 * @param {Roll} roll
 * @param {Buffer[]} entries
 * @param {Issues} issueOf
 * @param {Pool} pool
 * @param {Opening} [opening] That of the closing which the seal names.
 */
export function countLog(m, referendum, office, roll, entries, issueOf, pool, opening) {
  const count = new Count(m, referendum, office, roll, issueOf, pool, opening);
  const { voters, orders, ballots } = count;
  try {
    entries.forEach((entry, index) => atEntry(index, () => decode(entry, (r) => count.add(r, index))));
  } finally {
    ballots.prove(); // A false proof that is still due stands before any other fault.
  }
  for (const voter of voters) must(orders.entitled(voter), `voter ${voter} of the roll has a token, but is cancelled or in the reserve`);
  if (ballots instanceof EncryptedBallots) pool.checkComplete((ballot) => ballots.runOf(ballot));
  const counts = ballots.counts();
  const paper = m.version >= 4 ? paperKeysOf(referendum, office) + (orders.changes.cancelled.paper ?? 0) + (orders.changes.cards ?? 0) : 0;
  const total = { tokens: voters.size, counts: counts.slice(0, -1), noAnswer: counts[counts.length - 1], notServed: count.notServed.size, paper };
  const absent = (/** @type {string} */ credential) => {
    const voter = roll.get(credential);
    return voter !== undefined && orders.entitled(voter) && !voters.has(voter) && !count.notServed.has(voter);
  };
  return { total: { ...total, lodged: pool.lodged, spoilt: pool.mixed - pool.lodged, roll: orders.changes.roll ?? noRollChanges }, orders, runs: count.runs, absent, voters, held: count.held, listed: count.notServed };
}

class Count {
  /** @type {{run: Buffer, polynomial?: bigint[], lastRank: bigint} | undefined} A mixed one has no polynomial. */
  batch;
  /** @type {Set<number>} The roll indexes that have had a token. */
  voters = new Set();
  /** @type {Set<string>} */
  runs = new Set();
  /** @type {Set<number>} */
  notServed = new Set();
  /** @type {number[]} Those of them whose ballots were held. */
  held = [];
  lastKind = kinds.batch;
  lastRequest = "";

  /**
   * @param {Manifest} m
   * @param {Referendum} referendum
   * @param {Office} office
   * @param {Roll} roll
   * @param {Issues} issueOf
   * @param {Pool} pool
   * @param {Opening} [opening]
   */
  constructor(m, referendum, office, roll, issueOf, pool, opening) {
    this.m = m;
    this.referendum = referendum;
    this.office = office;
    this.roll = roll;
    this.orders = new Orders(m, referendum, office, roll, this.voters);
    this.issueOf = issueOf;
    this.pool = pool;
    this.keySet = opening?.closing.keySet;
    this.ballots = m.version >= 4 ? new EncryptedBallots(m, referendum, office, opening) : new PlainBallots(m, referendum);
  }

  /**
   * @param {Reader} r
   * @param {number} entry
   */
  add(r, entry) {
    const [version, mark] = [r.u8(), r.u8()];
    const mixed = mark === kinds.mixed && this.m.lodging;
    const held = mark === kinds.held && this.m.version >= 6;
    const kind = mixed ? kinds.batch : held ? kinds.request : mark;
    must(version === (kind === kinds.ballot && this.m.version >= 4 ? 2 : 1), "its version is not valid under this manifest");
    must(between(kind, kinds.batch, this.m.version >= 3 ? kinds.request : kinds.ballot), "its kind is unknown");
    must(kind >= this.lastKind || this.lastKind === kinds.ballot, "its kind is out of order");
    this.lastKind = kind;
    if (mixed) this.addMixed(r, entry);
    else if (kind === kinds.batch) this.addBatch(r);
    else if (kind === kinds.ballot) this.addBallot(this.ballots.read(r, entry));
    else if (kind === kinds.order) this.orders.add(r.bytes());
    else this.addRequest(r, held);
  }

  /**
   * @param {Reader} r
   * @param {boolean} held Whether the pool held this voter's ballot at the close.
   */
  addRequest(r, held) {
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
    this.notServed.add(voter);
    must(!held || this.voters.size === 0, "the request is marked as held, although the pool reached its floor");
    if (held) this.held.push(voter);
  }

  /** @param {Reader} r */
  addBatch(r) {
    const [run, hash] = [r.take(32), r.take(32)];
    const polynomial = times(r.u16(), () => readElement(r));
    this.begin(run, polynomial);
    must(!isMixed(run), "a run has the id of a mixed batch");
    must(polynomial.length >= this.m.floor, "the batch is below the floor");
    const issue = this.issueOf(run);
    must(issue.hash.equals(hash) && issue.run.equals(run), "the transcript is not the batch's");
    must(!this.keySet || issue.keySet?.equals(this.keySet), "the run's roster names other keys than the closing");
    const lane = issue.lanes.get(this.referendum.index);
    must(lane && lane.polynomial.join() === polynomial.join(), "the transcript gives other tokens");
    for (const voter of lane.voters) this.addVoter(voter);
  }

  /**
   * @param {Reader} r
   * @param {number} entry
   */
  addMixed(r, entry) {
    const batch = { run: r.take(32), hash: r.take(32), size: r.u16(), earlier: r.list(() => r.take(32)) };
    this.begin(batch.run);
    for (const credential of this.pool.addBatch(entry, batch)) {
      const voter = this.roll.get(hex(credential));
      must(voter !== undefined, "a member is not on the roll");
      this.addVoter(voter);
    }
  }

  /**
   * @param {Buffer} run
   * @param {bigint[]} [polynomial]
   */
  begin(run, polynomial) {
    must(!this.batch || this.batch.run.compare(run) < 0, "the batch is out of order, or stands twice");
    this.runs.add(hex(run));
    this.batch = { run, polynomial, lastRank: -1n };
  }

  /** @param {number} voter */
  addVoter(voter) {
    must(!this.voters.has(voter), `voter ${voter} of the roll is in two batches`);
    this.voters.add(voter);
  }

  /** @param {Cast} ballot */
  addBallot({ run, referendum, encrypted, tag, rank, count }) {
    const { batch } = this;
    must(batch && batch.run.equals(run), "the ballot does not follow its batch");
    must(referendum === this.referendum.index, "the ballot is of another referendum");
    if (batch.polynomial) must(isRoot(batch.polynomial, tag), "the batch did not issue the token");
    else this.pool.addBallot(encrypted);
    must(rank !== batch.lastRank, "the token is counted twice");
    must(rank > batch.lastRank, "the ballot is out of order");
    batch.lastRank = rank;
    count(!batch.polynomial);
  }
}
