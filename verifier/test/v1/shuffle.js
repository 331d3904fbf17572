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
    const voters = times(size, (place) => makeVoter(term, first + place));
    const header = cat(u64(term), u8(1), u32(0), u16(0), u16(size), rootOf(voters.map((voter) => voter.join)));
    const run = decode(header, (r) => new Run(m, town, r));
    super(plan, run, voters);
    this.run = run;
    this.voters = voters;
    this.header = header;
    this.data = times(size, (place) => this.vectorData(place));
    this.listHash = run.listHash(new Map(this.committed.map((place) => [place, this.vectorHash(place)])));
  }

  /** @param {number} place */
  vectorData(place) {
    return this.padded(place, this.run.emptySum(), this.powers(place));
  }

  /** @param {number} place */
  vectorHash(place) {
    return this.run.vectorHash(place, this.data[place]);
  }

  /** @param {number} place */
  vector(place) {
    const given = this.given(place);
    const signature = this.voters[place].credential.sign(this.run.vectorDigest(place, this.listHash, this.vectorHash(place), given));
    const message = cat(this.run.id, u16(place), this.listHash, u8(given.length), ...given, bytes(this.data[place]), signature);
    return { given, signature, message };
  }

  transcript() {
    const rows = this.committed.map((place) => {
      if (!this.members.includes(place)) return this.vectorHash(place);
      const { given, signature } = this.vector(place);
      return cat(this.voters[place].credential.key, signature, this.data[place], ...given, ...this.rebuilt(place));
    });
    return cat(u8(1), this.header, this.run.placesBytes(this.committed), this.run.placesBytes(this.members), ...rows);
  }

  /**
   * @param {number} place
   * @param {number} slot
   */
  share(place, slot) {
    const cheat = this.cheats[place];
    const off = cheat === "other secret" || (cheat === "stray share" && slot === 17);
    const value = this.voters[place].dealing.reduceRight((y, c) => (y * BigInt(slot + 1) + c) % p);
    return { slot, value: off ? value + 1n : value };
  }

  /** @param {number} place */
  commit(place) {
    const { mail, credential } = this.voters[place];
    const dealt = this.run.neighbours(place).map((neighbour, slot) => {
      const share = this.share(place, slot);
      const sent = this.cheats[place] === "unhashed share" && slot === 0 ? 1n : share.value;
      const sealed = maskShare(this.run, place, neighbour, agree(mail, this.voters[neighbour].mailKey), elementBytes(sent));
      return cat(sealed, shareHash(this.run, place, share));
    });
    const content = cat(u16(place), this.vectorHash(place), u8(dealt.length), ...dealt);
    return cat(this.run.id, content, credential.sign(digest(this.run.id, "commit", content)));
  }

  /**
   * The parts of the evidence: the roster, and each section's items by place.
   * @param {number[]} opened
   * @param {number[]} [spoilt]
   */
  evidence(opened, spoilt = []) {
    const section = (/** @type {number[]} */ places, /** @type {(place: number) => Buffer} */ item) =>
      times(this.run.size, (place) => (places.includes(place) ? item(place) : cat()));
    const shares = (/** @type {number} */ place) => times(threshold, (slot) => cat(u8(slot), elementBytes(this.share(place, slot).value)));
    return {
      roster: cat(u8(1), statement("TOWN", "roster", this.header, [0]), ...this.voters.map((voter) => voter.join)),
      commits: section(this.committed, (place) => this.commit(place)),
      vectors: section(this.members, (place) => this.vector(place).message),
      openings: section(opened, (place) => cat(u16(place), elementBytes(this.voters[place].dealing[0]), this.voters[place].mailSecret)),
      spoilt: section(spoilt, (place) => cat(u16(place), u8(1), ...shares(place))),
    };
  }

  /**
   * @param {ReturnType<Shuffle["evidence"]>} parts
   * @param {Record<number, number>} named The offence of each place that the verdict names.
   */
  blame({ roster, commits, vectors, openings, spoilt }, named) {
    return this.verdict(cat(u8(1), ...[roster, ...commits, ...vectors, ...openings, ...spoilt].map(bytes)), named);
  }

  /** A blame that names nobody. */
  innocent() {
    return this.blame(this.evidence([]), {});
  }
}
