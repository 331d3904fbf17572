// Plays every voter and the relay of one run in TOWN, honest or not, and gives its transcript or its evidence.
import { numberToBytesBE } from "@noble/curves/utils.js";
import { digest, sha256 } from "../src/crypto.js";
import { tagOf } from "../src/encrypted.js";
import { checksumOf, num, p } from "../src/field.js";
import { pointBytes } from "../src/group.js";
import { times } from "../src/lists.js";
import { requestDigest } from "../src/request.js";
import { Run } from "../src/run.js";
import { addPad, commitmentTo, entrySize } from "../src/slip.js";
import { messageOf } from "../src/statement.js";
import { decode, hex, u16, u32, u8 } from "../src/wire.js";
import { Batch, exchange, town, votersOf } from "./batch.js";
import { Closer } from "./closer.js";
import { choiceCount, keyOf, m, signer, statement, version } from "./federation.js";
import { encrypt, tokenOf } from "./prover.js";
import { Shuffle as ShuffleV1 } from "./v1/shuffle.js";
import { ShuffleV2 } from "./v2/shuffle.js";
import { bytes, cat, u64 } from "./wire.js";

/** @typedef {import("./token.js").Token} Token */

/** TOWN's holders are ISLE, TOP and MID. */
export const closer = new Closer(signer, town, signer.office("MID"), m.referenda[0]);
export const keySet = closer.keySet();

/** @type {Map<string, Buffer>} To encrypt is slow, so each ballot is made once. */
const encrypted = new Map();

/** @param {bigint[]} entries */
const entryBytes = (entries) => Buffer.concat(entries.map((entry) => numberToBytesBE(entry, entrySize)));

/** @param {string} name */
function tokenNamed(name) {
  const seed = sha256(name);
  return { seed, key: tokenOf(seed), sign: () => cat() };
}

/**
 * @param {string} name The voter's.
 * @param {string} [cheat]
 * @param {string} [tokenName]
 */
function stakeOf(name, cheat, tokenName = `${name} token`) {
  const token = tokenNamed(tokenName);
  const envelope = sha256(`${name} envelope`);
  const [tag, second] = [tagOf(m, town, 0, token.key), cheat === "two tokens" ? 7n : 0n];
  const blind = times(3, (i) => num(sha256(`${name} blind ${i}`)) + (cheat === "large blind" ? p : 0n));
  const powers = times(m.largest + 1, (i) => (tag ** BigInt(i + 1) + second ** BigInt(i + 1)) % p);
  const slip = [...blind, ...checksumOf(cheat === "wrong checksum" ? sha256("another") : envelope), ...powers];
  const commitment = pointBytes(commitmentTo(cheat === "other commitment" ? [0n, ...slip.slice(1)] : slip));
  return { token, envelope, slip, commitments: cat(u32(1), cheat === "no commitment" ? Buffer.alloc(32, 0xff) : commitment) };
}

export class ShuffleV3 extends Batch {
  /**
   * @param {import("./batch.js").Plan} plan Its cheats may be "two tokens", "wrong checksum", "large blind", "wrong seed",
   * "other commitment" and "no commitment". A voter with a "shared token" has the same one in every run.
   */
  constructor(plan, relay = "TOP replica 1", keys = keySet) {
    const voters = votersOf(plan);
    const stakes = voters.map(({ name }, position) => stakeOf(name, plan.cheats?.[position], plan.cheats?.[position] === "shared token" ? "shared" : undefined));
    const promises = stakes.map(({ commitments }, position) => digest(m.hash, "promise", voters[position].credential.key, commitments));
    const mixKey = exchange(`mix ${plan.term}`).padKey;
    const runKey = cat(mixKey, u8(1), keyOf(relay).sign(messageOf(m, town, "run key", mixKey)));
    const lists = [digest(m.hash, "pad keys", ...voters.map((voter) => voter.padKey)), digest(m.hash, "promises", ...promises)];
    const header = cat(u64(plan.term), u32(1), u16(voters.length), runKey, sha256(keys), ...lists);
    const run = decode(header, (r) => new Run(m, town, r));
    super(plan, run, voters);
    this.run = run;
    this.voters = voters;
    this.header = header;
    this.relay = keyOf(relay);
    this.stakes = stakes;
    this.promises = promises;
    this.tokens = this.members.map((position) => stakes[position].token).sort((a, b) => a.key.compare(b.key));
    this.data = stakes.map(({ slip }, position) => this.vector(position, slip));
  }

  /** @param {string} name */
  token(name) {
    return tokenNamed(name);
  }

  /** @param {{key: Buffer}} token */
  tag(token) {
    return tagOf(m, town, 0, token.key);
  }

  /**
   * @param {Token} token
   * @param {number} choice
   */
  ballot({ seed }, choice, referendum = 0) {
    const name = `${hex(seed)} ${choice}`;
    const ballot = encrypted.get(name) ?? encrypt(closer.key, seed, times(choiceCount, (j) => BigInt(j === choice)));
    encrypted.set(name, ballot);
    return cat(u8(2), u8(2), this.run.id, u32(referendum), u8(choiceCount), ballot);
  }

  /**
   * @param {number} position
   * @param {bigint[]} slip
   */
  vector(position, slip) {
    const seed = (/** @type {number} */ other) => (this.cheats[position] === "wrong seed" ? sha256("wrong") : this.seed(position, other));
    return entryBytes(this.run.neighbours(position).reduce((entries, other) => addPad(entries, seed(other), position < other ? 1n : -1n), slip));
  }

  /** @param {number} position */
  opening(position) {
    return cat(this.cheats[position] === "other secret" ? sha256("other") : this.voters[position].secret, this.stakes[position].envelope);
  }

  /** @param {number} position */
  said(position) {
    return this.run.said(this.data[position], this.opening(position), sha256("a deposit"));
  }

  /** @param {(position: number) => Buffer} tail */
  table(tail) {
    const rows = this.voters.map(({ credential }, position) => {
      if (!this.members.includes(position)) return this.promises[position];
      const request = { credential: credential.key, lanes: 1, rest: this.run.restOf(position, this.promises[position], this.said(position)) };
      return cat(credential.key, this.stakes[position].commitments, u32(1), credential.sign(requestDigest(m, town, request)), tail(position));
    });
    return cat(this.run.positionsBytes(this.members), ...rows);
  }

  /** @param {bigint[][]} slips Those that the relay adds up. */
  transcript(slips = this.members.map((position) => this.stakes[position].slip)) {
    const sums = entryBytes(slips.reduce((a, b) => a.map((entry, k) => entry + b[k])));
    const signature = this.relay.sign(messageOf(m, town, "mixed", this.run.mixed(this.members, sums)));
    return cat(u8(3), this.header, this.table((position) => this.said(position)), sums, signature);
  }

  evidence() {
    const roster = cat(statement("TOWN", "roster", this.header, [0]), ...this.voters.map((voter) => voter.padKey));
    return cat(u8(3), bytes(roster), this.table((position) => cat(this.data[position], sha256("a deposit"), this.opening(position))));
  }

  /** A blame that names nobody. */
  innocent() {
    return this.verdict(this.evidence(), {});
  }
}

/** The shuffle that votes under this version of the manifest are held with. */
export const Shuffle = [ShuffleV1, ShuffleV1, ShuffleV2, ShuffleV3, ShuffleV3][Math.min(version, 5) - 1];
