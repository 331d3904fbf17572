// Plays every voter of one run of version 2 in TOWN, honest or not, and gives its transcript or its evidence.
import { createCipheriv } from "node:crypto";
import { agree, digest, sealKey, sha256 } from "../../src/crypto.js";
import { checksumWidth, stream } from "../../src/field.js";
import { times } from "../../src/lists.js";
import { requestDigest } from "../../src/request.js";
import { Run } from "../../src/v2/run.js";
import { decode, u16, u32, u8 } from "../../src/wire.js";
import { Batch, exchange, town, votersOf } from "../batch.js";
import { keyOf, m, statement } from "../federation.js";
import { bytes, cat, u64 } from "../wire.js";

export class ShuffleV2 extends Batch {
  /**
   * @param {import("../batch.js").Plan} plan Its cheats may also be "wrong checksum", "another's escrow" and "other secret".
   * An "open escrow" is sealed with a key of small order, which is no offence.
   */
  constructor(plan, relay = "TOP replica 1") {
    const voters = votersOf(plan);
    const [term, size] = [plan.term, voters.length];
    const [escrow, mix] = [exchange(`escrow ${term}`), exchange(`mix ${term}`)];
    const keys = cat(escrow.padKey, mix.padKey);
    const vouched = cat(keys, u8(1), keyOf(relay).sign(digest(m.hash, "run keys", u32(town.index), keys)));
    const header = cat(u64(term), u32(1), u16(size), vouched, digest(m.hash, "pad keys", ...voters.map((voter) => voter.padKey)));
    const run = decode(header, (r) => new Run(m, town, r));
    super(plan, run, voters);
    this.run = run;
    this.voters = voters;
    this.header = header;
    this.escrow = escrow;
    this.data = times(size, (position) => {
      const envelope = this.cheats[position] === "wrong checksum" ? sha256("another") : this.opening(position).subarray(32);
      return this.padded(position, run.emptySum(), cat(this.powers(position), stream(envelope, 16 * checksumWidth)));
    });
    this.hashes = this.data.map((data, position) => run.vectorHash(position, data));
    this.listHash = run.listHash(new Map(this.committed.map((position) => [position, this.hashes[position]])));
  }

  /** @param {number} position It gives a salt and the hash of an envelope. */
  opening(position) {
    return cat(sha256(`salt ${position}`), sha256(`envelope ${position}`));
  }

  /** @param {(position: number, member: boolean) => Buffer} rest */
  rows(rest) {
    const rows = this.committed.map((position) => {
      if (!this.members.includes(position)) return cat(this.hashes[position], rest(position, false));
      const { credential } = this.voters[position];
      const vector = { contents: digest(this.run.id, "contents", this.opening(position)), depositHash: sha256("a deposit"), given: this.given(position) };
      const request = { credential: credential.key, lanes: 1, rest: this.run.restOf(position, this.listHash, this.hashes[position], vector) };
      const signature = credential.sign(requestDigest(m, town, request));
      return cat(this.hashes[position], credential.key, u32(1), vector.contents, vector.depositHash, ...vector.given, signature, rest(position, true));
    });
    return cat(this.run.positionsBytes(this.committed), this.run.positionsBytes(this.members), ...rows);
  }

  transcript() {
    return cat(u8(2), this.header, this.rows((position, member) => (member ? cat(this.data[position], ...this.rebuilt(position)) : cat())));
  }

  /** @param {number} position */
  escrowOf(position) {
    const cheat = this.cheats[position];
    const owner = cheat === "another's escrow" ? position + 1 : position;
    const fresh = exchange(`fresh ${owner}`);
    const [key, agreed] = cheat === "open escrow" ? [Buffer.alloc(32), Buffer.alloc(32)] : [fresh.padKey, agree(fresh.pad, this.escrow.padKey)];
    const cipher = createCipheriv("aes-256-gcm", sealKey(this.escrow.padKey, key, agreed), Buffer.alloc(12));
    cipher.setAAD(digest(this.run.id, "escrow", u16(owner), this.voters[owner].credential.key));
    return cat(key, cipher.update(cheat === "other secret" ? sha256("other") : this.voters[owner].secret), cipher.final(), cipher.getAuthTag());
  }

  evidence() {
    const roster = cat(statement("TOWN", "roster", this.header, [0]), ...this.voters.map((voter) => voter.padKey));
    const rows = this.rows((position, member) => {
      const { credential } = this.voters[position];
      const signature = credential.sign(digest(this.run.id, "commit", u16(position), this.hashes[position], this.escrowOf(position)));
      return cat(this.escrowOf(position), signature, member ? cat(this.data[position], this.opening(position)) : credential.key);
    });
    return cat(u8(2), bytes(roster), this.escrow.secret, rows);
  }

  /** A blame that names nobody. */
  innocent() {
    return this.verdict(this.evidence(), {});
  }
}
