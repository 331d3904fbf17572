// What the voters of a run in TOWN do alike in all versions of the shuffle.
import { agree, importSecret, publicOf, sha256 } from "../src/crypto.js";
import { elementBytes, p, reduce, tagOf } from "../src/field.js";
import { times } from "../src/lists.js";
import { u16, u32, u8 } from "../src/wire.js";
import { keyOf, m, signer, takesMenus } from "./federation.js";
import { ballotOf, ed25519Token, menu } from "./token.js";
import { cat } from "./wire.js";

/**
 * @typedef {object} Plan
 * @property {number} term It makes the run's id, and orders the batches.
 * @property {number} first The number of the voter at position 0. The others follow.
 * @property {number} [size]
 * @property {boolean} [menus] Whether the voters' tokens are menus, or else Ed25519 keys.
 * @property {number[]} [absent] Positions that never commit.
 * @property {number[]} [missing] Positions that commit and send no vector.
 * @property {Record<number, string>} [cheats] By position, such as "wrong seed" or "two tokens".
 */
/** @typedef {{name: string, credential: import("./federation.js").Key, pad: import("node:crypto").KeyObject, padKey: Buffer}} Voter */

export const town = signer.office("TOWN");

/** @param {string} name */
export function exchange(name) {
  const secret = sha256(name);
  secret[0] &= 248;
  secret[31] = (secret[31] & 63) | 64;
  const pad = importSecret("X25519", secret);
  return { secret, pad, padKey: publicOf(pad) };
}

/** @param {Plan} plan */
export const votersOf = ({ term, first, size = 24 }) =>
  times(size, (position) => {
    const name = `voter ${first + position} in term ${term}`;
    return { name, credential: keyOf(`TOWN voter ${first + position}`), ...exchange(name) };
  });

export class Batch {
  /**
   * @param {Plan} plan
   * @param {import("../src/ring.js").Ring} run
   * @param {Voter[]} voters
   */
  constructor({ menus = takesMenus, absent = [], missing = [], cheats = {} }, run, voters) {
    this.menus = menus;
    this.cheats = cheats;
    this.run = run;
    this.voters = voters;
    this.tokenAt = voters.map(({ name }) => this.token(`${name} token`));
    this.committed = times(run.size, (position) => position).filter((position) => !absent.includes(position));
    this.members = this.committed.filter((position) => !missing.includes(position));
    this.tokens = this.members.map((position) => this.tokenAt[position]).sort((a, b) => Number(this.tag(a) - this.tag(b)));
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
   * @param {number} position
   * @param {number} neighbour
   */
  seed(position, neighbour) {
    return this.run.padSeed(position, neighbour, agree(this.voters[position].pad, this.voters[neighbour].padKey));
  }

  /** @param {number} position */
  given(position) {
    const absent = this.run.neighbours(position).filter((other) => !this.committed.includes(other));
    return absent.map((other) => (this.cheats[position] === "wrong seed" ? sha256("wrong") : this.seed(position, other)));
  }

  /** @param {number} position */
  rebuilt(position) {
    const missing = this.run.neighbours(position).filter((other) => this.committed.includes(other) && !this.members.includes(other));
    return missing.map((other) => this.seed(position, other));
  }

  /** @param {number} position */
  powers(position) {
    const [tag, second] = [this.tag(this.tokenAt[position]), this.cheats[position] === "two tokens" ? 7n : 0n];
    return cat(...times(this.run.size + 1, (i) => elementBytes((tag ** BigInt(i + 1) + second ** BigInt(i + 1)) % p)));
  }

  /**
   * @param {number} position
   * @param {import("../src/field.js").VectorSum} vector An empty one.
   * @param {Buffer} bare
   */
  padded(position, vector, bare) {
    vector.add(bare);
    // To put a pad in is to take out the neighbour's.
    for (const neighbour of this.run.neighbours(position)) vector.removePad(this.seed(position, neighbour), neighbour, position);
    return cat(...vector.lanes().flat().map(elementBytes));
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
   * @param {import("./token.js").Token} token
   * @param {number} choice
   */
  ballot(token, choice, referendum = 0) {
    return ballotOf(this.run.id, referendum, token, choice);
  }

  /**
   * @param {Buffer} evidence
   * @param {Record<number, number>} named The offence of each position that the verdict names.
   */
  verdict(evidence, named) {
    const cheats = Object.entries(named).map(([position, offence]) => cat(this.voters[Number(position)].credential.key, u8(offence)));
    return { run: this.run.id, evidence, verdict: cat(u8(1), this.run.id, u8(4), sha256(evidence), u32(cheats.length), ...cheats) };
  }
}
