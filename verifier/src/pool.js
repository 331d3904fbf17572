// The mixed batches of one sealed log, each after the last: "In the sealed log" in docs/lodging.md.
import { sha256 } from "./crypto.js";
import { atEntry, must } from "./fault.js";
import { Lane, readTranscript } from "./lane.js";
import { parseKeySet } from "./opening.js";
import { readStatement } from "./statement.js";
import { decode, hex, u32 } from "./wire.js";

/** @typedef {{run: Buffer, hash: Buffer, size: number, earlier: Buffer[]}} Entry That of a mixed batch. */

const prefix = Buffer.alloc(24, 0xff);

/** @param {Buffer} run */
export const isMixed = (run) => run.subarray(0, prefix.length).equals(prefix);

export class Pool {
  /** The lodgements in the batches so far. */
  mixed = 0;
  /** The ballots that stand under them. */
  lodged = 0;
  /** @type {Map<string, number>} By its stub, the first position of the batch that opened each envelope. */
  opened = new Map();
  /** @type {{entry: number, runs: string[], due: Set<string>}[]} Of each batch, the true ballots that do not stand under it, and where they may. */
  batches = [];
  /** @type {Set<string>} Their ids. */
  ids = new Set();
  /** @type {Lane | undefined} */
  lane;

  /**
   * @param {import("./manifest.js").Manifest} m
   * @param {import("./manifest.js").Referendum} referendum
   * @param {import("./seal.js").Seal} seal
   * @param {import("./archive.js").Folder} folder The office's.
   * @param {import("./opening.js").Opening | undefined} opening
   */
  constructor(m, referendum, seal, folder, opening) {
    this.m = m;
    this.referendum = referendum;
    this.seal = seal;
    this.folder = folder;
    this.opening = opening;
  }

  /** A log whose lodgements are all spoilt has no opening. */
  readLane() {
    const { m, referendum, seal } = this;
    const keySet = this.opening?.keySet ?? this.folder.parse("keys", (file) => parseKeySet(m, seal.office, decode(file, readStatement)));
    return new Lane(m, referendum, seal.office, keySet);
  }

  /**
   * Checks the next batch, and gives its members' credentials.
   * @param {number} entry
   * @param {Entry} batch
   */
  addBatch(entry, { run, hash, size, earlier }) {
    const { m, seal } = this;
    const waiting = seal.lodged + seal.spoilt - this.mixed;
    must(run.equals(Buffer.concat([prefix, u32(this.referendum.index), u32(this.mixed)])), "the mixed batch is not the pool's next");
    must(size === (waiting >= m.batch + m.floor ? m.batch : waiting), "the mixed batch has not the size that the seal gives it");
    must(earlier.length <= size, "the mixed batch names too many others");
    const { members, ballots } = this.folder.parse(`transcripts/${hex(run)}`, (file) => {
      must(sha256(file).equals(hash), "the transcript is not the batch's");
      const transcript = decode(file, readTranscript);
      must(transcript.first === this.mixed && transcript.members.length === size, "the transcript is of other positions");
      return { members: transcript.members, ballots: this.open(transcript) };
    });
    this.mixed += size;
    this.batches.push({ entry, runs: [run, ...earlier].map(hex), due: new Set(ballots.map(hex)) });
    return members.map(({ credential }) => credential);
  }

  /**
   * Each envelope is opened once, by the first batch that has it. This gives the true ballots in those.
   * @param {import("./lane.js").Transcript} transcript
   */
  open(transcript) {
    const stubs = transcript.deposits.faces.map(hex);
    const repeats = stubs.flatMap((stub, index) => (this.opened.has(stub) ? [{ index, first: this.opened.get(stub) }] : []));
    must(JSON.stringify(repeats) === JSON.stringify(transcript.repeats), "its repeats are not the envelopes that earlier batches opened");
    const fresh = [...new Set(stubs)].filter((stub) => !this.opened.has(stub));
    for (const stub of fresh) this.opened.set(stub, transcript.first);
    this.lane ??= this.readLane();
    this.ids.add(hex(this.lane.idOf(transcript.batch)));
    return this.lane.check(transcript, fresh.map((stub) => Buffer.from(stub, "hex")));
  }

  /** @param {Buffer | undefined} encrypted A ballot that stands under the last batch. */
  addBallot(encrypted) {
    must(encrypted && this.batches.at(-1)?.due.delete(hex(encrypted)), "the ballot is no true one of its batch's transcript");
    this.lodged++;
  }

  /** @param {(ballot: Buffer) => string | undefined} runOf Gives the batch under which a ballot's token counts. */
  checkComplete(runOf) {
    for (const { entry, runs, due } of this.batches) {
      const counted = [...due].every((ballot) => runs.includes(runOf(Buffer.from(ballot, "hex")) ?? ""));
      atEntry(entry, () => must(counted, "the mixed batch leaves out a true ballot"));
    }
  }
}
