// Counts the entries of a sealed log: checks 1 to 6 of "Sealed log" in docs/formats.md.
import { readBallot, signedByToken } from "./ballot.js";
import { atEntry, must } from "./fault.js";
import { isRoot, readElement, tagOf } from "./field.js";
import { times } from "./lists.js";
import { decode } from "./wire.js";

/** @typedef {import("./manifest.js").Manifest} Manifest */
/** @typedef {import("./manifest.js").Referendum} Referendum */
/** @typedef {import("./wire.js").Reader} Reader */
/** @typedef {(run: Buffer) => import("./transcript.js").Issue} Issues Gives a run's checked transcript. */

export const kinds = { batch: 1, ballot: 2 };

/**
 * @param {Manifest} m
 * @param {Referendum} referendum
 * @param {Buffer[]} entries
 * @param {Issues} issueOf
 * @returns {import("./seal.js").Total}
 */
export function countLog(m, referendum, entries, issueOf) {
  const count = new Count(m, referendum, issueOf);
  entries.forEach((entry, index) => atEntry(index, () => decode(entry, (r) => count.add(r))));
  return { tokens: count.voters.size, counts: count.counts };
}

class Count {
  /** @type {{run: Buffer, polynomial: bigint[], lastTag: bigint} | undefined} */
  batch;
  /** @type {Set<number>} The roll indexes that have had a token. */
  voters = new Set();

  /**
   * @param {Manifest} m
   * @param {Referendum} referendum
   * @param {Issues} issueOf
   */
  constructor(m, referendum, issueOf) {
    this.m = m;
    this.referendum = referendum;
    this.issueOf = issueOf;
    this.counts = referendum.options.map(() => 0);
  }

  /** @param {Reader} r */
  add(r) {
    r.version();
    const kind = r.u8();
    must(Object.values(kinds).includes(kind), "its kind is unknown");
    if (kind === kinds.batch) this.addBatch(r);
    else this.addBallot(r);
  }

  /** @param {Reader} r */
  addBatch(r) {
    const [run, hash] = [r.take(32), r.take(32)];
    const polynomial = times(r.u16(), () => readElement(r));
    must(!this.batch || this.batch.run.compare(run) < 0, "the batch is out of order, or stands twice");
    must(polynomial.length >= this.m.floor, "the batch is below the floor");
    const issue = this.issueOf(run);
    must(issue.hash.equals(hash) && issue.run.equals(run), "the transcript is not the batch's");
    must(issue.polynomials.get(this.referendum.index)?.join() === polynomial.join(), "the transcript gives other tokens");
    for (const voter of issue.voters) {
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
    must(choice < this.counts.length, "the choice is no option");
    const tag = tagOf(run, referendum, token);
    must(batch && isRoot(batch.polynomial, tag), "the batch did not issue the token");
    must(tag !== batch.lastTag, "the token is counted twice");
    must(tag > batch.lastTag, "the ballot is out of order");
    must(signedByToken(this.m, this.counts.length, ballot), "the ballot's signature is false");
    batch.lastTag = tag;
    this.counts[choice]++;
  }
}
