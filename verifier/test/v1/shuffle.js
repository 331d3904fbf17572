// Plays every voter of one run of version 1 in TOWN, honest or not, and gives its transcript or its evidence.
import { maskShare } from "../../src/v1/blame.js";
import { agree, digest, importSecret, publicOf, sha256 } from "../../src/crypto.js";
import { padKeyOf, shareHash, threshold } from "../../src/v1/evidence.js";
import { elementBytes, num, p } from "../../src/field.js";
import { times } from "../../src/lists.js";
import { rootOf } from "../../src/merkle.js";
import { Run } from "../../src/v1/run.js";
import { decode, u16, u32, u8 } from "../../src/wire.js";
import { indexOf, keyOf, m, statement } from "../federation.js";
import { Batch, town } from "../batch.js";
import { bytes, cat, u64 } from "../wire.js";

/**
 * @param {number} term
 * @param {number} number
 */
function makeVoter(term, number) {
  const name = `voter ${number} in term ${term}`;
  const credential = keyOf(`TOWN voter ${number}`);
  const dealing = times(threshold, (i) => num(sha256(`${name} coefficient ${i}`)));
  const mailSecret = sha256(`${name} mail`);
  mailSecret[0] &= 248;
  mailSecret[31] = (mailSecret[31] & 63) | 64;
  const [pad, mail] = [padKeyOf(credential.key, dealing[0]), importSecret("X25519", mailSecret)];
  const [padKey, mailKey] = [publicOf(pad), publicOf(mail)];
  const unsigned = cat(credential.key, padKey, mailKey, u64(term), u64(0));
  const join = cat(unsigned, credential.sign(digest(m.hash, "join", u32(indexOf("TOWN")), unsigned)));
  return { credential, dealing, mailSecret, pad, mail, padKey, mailKey, join, name };
}

export class Shuffle extends Batch {
  /** @param {import("../batch.js").Plan} plan Its cheats may be "unhashed share", "stray share" and "other secret" too. */
  constructor(plan) {
    const { term, first, size = 24 } = plan;
    const voters = times(size, (position) => makeVoter(term, first + position));
    const header = cat(u64(term), u8(1), u32(0), u16(0), u16(size), rootOf(voters.map((voter) => voter.join)));
    const run = decode(header, (r) => new Run(m, town, r));
    super(plan, run, voters);
    this.run = run;
    this.voters = voters;
    this.header = header;
    this.data = times(size, (position) => this.vectorData(position));
    this.listHash = run.listHash(new Map(this.committed.map((position) => [position, this.vectorHash(position)])));
  }

  /** @param {number} position */
  vectorData(position) {
    return this.padded(position, this.run.emptySum(), this.powers(position));
  }

  /** @param {number} position */
  vectorHash(position) {
    return this.run.vectorHash(position, this.data[position]);
  }

  /** @param {number} position */
  vector(position) {
    const given = this.given(position);
    const signature = this.voters[position].credential.sign(this.run.vectorDigest(position, this.listHash, this.vectorHash(position), given));
    const message = cat(this.run.id, u16(position), this.listHash, u8(given.length), ...given, bytes(this.data[position]), signature);
    return { given, signature, message };
  }

  transcript() {
    const rows = this.committed.map((position) => {
      if (!this.members.includes(position)) return this.vectorHash(position);
      const { given, signature } = this.vector(position);
      return cat(this.voters[position].credential.key, signature, this.data[position], ...given, ...this.rebuilt(position));
    });
    return cat(u8(1), this.header, this.run.positionsBytes(this.committed), this.run.positionsBytes(this.members), ...rows);
  }

  /**
   * @param {number} position
   * @param {number} slot
   */
  share(position, slot) {
    const cheat = this.cheats[position];
    const off = cheat === "other secret" || (cheat === "stray share" && slot === 17);
    const value = this.voters[position].dealing.reduceRight((y, c) => (y * BigInt(slot + 1) + c) % p);
    return { slot, value: off ? value + 1n : value };
  }

  /** @param {number} position */
  commit(position) {
    const { mail, credential } = this.voters[position];
    const dealt = this.run.neighbours(position).map((neighbour, slot) => {
      const share = this.share(position, slot);
      const sent = this.cheats[position] === "unhashed share" && slot === 0 ? 1n : share.value;
      const sealed = maskShare(this.run, position, neighbour, agree(mail, this.voters[neighbour].mailKey), elementBytes(sent));
      return cat(sealed, shareHash(this.run, position, share));
    });
    const content = cat(u16(position), this.vectorHash(position), u8(dealt.length), ...dealt);
    return cat(this.run.id, content, credential.sign(digest(this.run.id, "commit", content)));
  }

  /**
   * The parts of the evidence: the roster, and each section's items by position.
   * @param {number[]} opened
   * @param {number[]} [spoilt]
   */
  evidence(opened, spoilt = []) {
    const section = (/** @type {number[]} */ positions, /** @type {(position: number) => Buffer} */ item) =>
      times(this.run.size, (position) => (positions.includes(position) ? item(position) : cat()));
    const shares = (/** @type {number} */ position) => times(threshold, (slot) => cat(u8(slot), elementBytes(this.share(position, slot).value)));
    return {
      roster: cat(u8(1), statement("TOWN", "roster", this.header, [0]), ...this.voters.map((voter) => voter.join)),
      commits: section(this.committed, (position) => this.commit(position)),
      vectors: section(this.members, (position) => this.vector(position).message),
      openings: section(opened, (position) => cat(u16(position), elementBytes(this.voters[position].dealing[0]), this.voters[position].mailSecret)),
      spoilt: section(spoilt, (position) => cat(u16(position), u8(1), ...shares(position))),
    };
  }

  /**
   * @param {ReturnType<Shuffle["evidence"]>} parts
   * @param {Record<number, number>} named The offence of each position that the verdict names.
   */
  blame({ roster, commits, vectors, openings, spoilt }, named) {
    return this.verdict(cat(u8(1), ...[roster, ...commits, ...vectors, ...openings, ...spoilt].map(bytes)), named);
  }

  /** A blame that names nobody. */
  innocent() {
    return this.blame(this.evidence([]), {});
  }
}
