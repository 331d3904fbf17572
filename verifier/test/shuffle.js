// Plays every voter of one run in TOWN, honest or not, and gives its transcript or its evidence.
import assert from "node:assert/strict";
import { maskShare, padSeed } from "../src/blame.js";
import { agree, digest, importSecret, publicOf, sha256 } from "../src/crypto.js";
import { padKeyOf, shareHash, threshold } from "../src/evidence.js";
import { elementBytes, num, p, reduce, tagOf } from "../src/field.js";
import { times } from "../src/lists.js";
import { rootOf } from "../src/merkle.js";
import { Run } from "../src/run.js";
import { decode, u16, u32, u8 } from "../src/wire.js";
import { bytes, cat, indexOf, keyOf, m, statement, takesMenus, u64 } from "./federation.js";
import { ballotOf, ed25519Token, menu } from "./token.js";

/**
 * @typedef {object} Plan
 * @property {number} term It makes the run's id, and orders the batches.
 * @property {number} first The number of the voter at place 0. The others follow.
 * @property {number} [size]
 * @property {boolean} [menus] Whether the voters' tokens are menus, or else Ed25519 keys.
 * @property {number[]} [absent] Places that never commit.
 * @property {number[]} [missing] Places that commit and send no vector.
 * @property {Record<number, "unhashed share" | "stray share" | "other secret" | "wrong seed" | "two tokens">} [cheats]
 */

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

export class Shuffle {
  /** @param {Plan} plan */
  constructor({ term, first, size = 24, menus = takesMenus, absent = [], missing = [], cheats = {} }) {
    this.menus = menus;
    this.cheats = cheats;
    this.voters = times(size, (place) => makeVoter(term, first + place));
    this.header = cat(u64(term), u8(1), u32(0), u16(0), u16(size), rootOf(this.voters.map((voter) => voter.join)));
    const town = m.byId.get("TOWN");
    assert(town);
    this.run = decode(this.header, (r) => new Run(m, town, r));
    this.tokenAt = this.voters.map(({ name }) => this.token(`${name} token`));
    this.committed = times(size, (place) => place).filter((place) => !absent.includes(place));
    this.members = this.committed.filter((place) => !missing.includes(place));
    this.data = times(size, (place) => this.vectorData(place));
    this.listHash = this.run.listHash(new Map(this.committed.map((place) => [place, this.vectorHash(place)])));
    this.tokens = this.members.map((place) => this.tokenAt[place]).sort((a, b) => Number(this.tag(a) - this.tag(b)));
  }

  /**
   * @param {string} name It makes the secret.
   * @returns {import("./token.js").Token}
   */
  token(name) {
    return this.menus ? menu(m.hash, this.run.id, 0, sha256(name)) : ed25519Token(m.hash, keyOf(name));
  }

  /** @param {{key: Buffer}} token */
  tag(token) {
    return tagOf(this.run.id, 0, token.key);
  }

  /**
   * @param {number} place
   * @param {number} neighbour
   */
  seed(place, neighbour) {
    return padSeed(this.run, place, neighbour, agree(this.voters[place].pad, this.voters[neighbour].padKey));
  }

  /** @param {number} place */
  vectorData(place) {
    const tags = [this.tag(this.tokenAt[place]), ...(this.cheats[place] === "two tokens" ? [7n] : [])];
    const vector = this.run.emptySum();
    for (const tag of tags) vector.add(cat(...times(this.run.size + 1, (i) => elementBytes(tag ** BigInt(i + 1) % p))));
    // To put a pad in is to take out the neighbour's.
    for (const neighbour of this.run.neighbours(place)) vector.removePad(this.seed(place, neighbour), neighbour, place);
    return cat(...vector.lanes()[0].map(elementBytes));
  }

  /** @param {number} place */
  vectorHash(place) {
    return this.run.vectorHash(place, this.data[place]);
  }

  /** @param {number} place */
  vector(place) {
    const absent = this.run.neighbours(place).filter((other) => !this.committed.includes(other));
    const given = absent.map((other) => (this.cheats[place] === "wrong seed" ? sha256("wrong") : this.seed(place, other)));
    const signature = this.voters[place].credential.sign(this.run.vectorDigest(place, this.listHash, this.vectorHash(place), given));
    const message = cat(this.run.id, u16(place), this.listHash, u8(given.length), ...given, bytes(this.data[place]), signature);
    return { given, signature, message };
  }

  transcript() {
    const rows = this.committed.map((place) => {
      if (!this.members.includes(place)) return this.vectorHash(place);
      const { given, signature } = this.vector(place);
      const missing = this.run.neighbours(place).filter((other) => this.committed.includes(other) && !this.members.includes(other));
      const rebuilt = missing.map((other) => this.seed(place, other));
      return cat(this.voters[place].credential.key, signature, this.data[place], ...given, ...rebuilt);
    });
    return cat(u8(1), this.header, this.run.placesBytes(this.committed), this.run.placesBytes(this.members), ...rows);
  }

  /**
   * The batch's entry. Its polynomial is multiplied out from the roots, which the verifier never does.
   * @param {Buffer} transcript
   */
  batch(transcript) {
    let c = [1n];
    for (const token of this.tokens) c = [...c, 0n].map((ci, i) => reduce(ci - (c[i - 1] ?? 0n) * this.tag(token)));
    return cat(u8(1), u8(1), this.run.id, sha256(transcript), u16(this.tokens.length), ...c.slice(1).map(elementBytes));
  }

  /**
   * @param {Omit<import("./token.js").Token, "seed">} token
   * @param {number} choice
   */
  ballot(token, choice, referendum = 0) {
    return ballotOf(this.run.id, referendum, token, choice);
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
    const evidence = cat(u8(1), ...[roster, ...commits, ...vectors, ...openings, ...spoilt].map(bytes));
    const cheats = Object.entries(named).map(([place, offence]) => cat(this.voters[Number(place)].credential.key, u8(offence)));
    const verdict = cat(u8(1), this.run.id, u8(4), sha256(evidence), u32(cheats.length), ...cheats);
    return { run: this.run.id, evidence, verdict };
  }
}
