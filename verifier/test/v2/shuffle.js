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
    this.data = times(size, (place) => {
      const envelope = this.cheats[place] === "wrong checksum" ? sha256("another") : this.opening(place).subarray(32);
      return this.padded(place, run.emptySum(), cat(this.powers(place), stream(envelope, 16 * checksumWidth)));
    });
    this.hashes = this.data.map((data, place) => run.vectorHash(place, data));
    this.listHash = run.listHash(new Map(this.committed.map((place) => [place, this.hashes[place]])));
  }

  /** @param {number} place It gives a salt and the hash of an envelope. */
  opening(place) {
    return cat(sha256(`salt ${place}`), sha256(`envelope ${place}`));
  }

  /** @param {(place: number, member: boolean) => Buffer} rest */
  rows(rest) {
    const rows = this.committed.map((place) => {
      if (!this.members.includes(place)) return cat(this.hashes[place], rest(place, false));
      const { credential } = this.voters[place];
      const vector = { contents: digest(this.run.id, "contents", this.opening(place)), depositHash: sha256("a deposit"), given: this.given(place) };
      const request = { credential: credential.key, lanes: 1, rest: this.run.restOf(place, this.listHash, this.hashes[place], vector) };
      const signature = credential.sign(requestDigest(m, town, request));
      return cat(this.hashes[place], credential.key, u32(1), vector.contents, vector.depositHash, ...vector.given, signature, rest(place, true));
    });
    return cat(this.run.placesBytes(this.committed), this.run.placesBytes(this.members), ...rows);
  }

  transcript() {
    return cat(u8(2), this.header, this.rows((place, member) => (member ? cat(this.data[place], ...this.rebuilt(place)) : cat())));
  }

  /** @param {number} place */
  escrowOf(place) {
    const cheat = this.cheats[place];
    const owner = cheat === "another's escrow" ? place + 1 : place;
    const fresh = exchange(`fresh ${owner}`);
    const [key, agreed] = cheat === "open escrow" ? [Buffer.alloc(32), Buffer.alloc(32)] : [fresh.padKey, agree(fresh.pad, this.escrow.padKey)];
    const cipher = createCipheriv("aes-256-gcm", sealKey(this.escrow.padKey, key, agreed), Buffer.alloc(12));
    cipher.setAAD(digest(this.run.id, "escrow", u16(owner), this.voters[owner].credential.key));
    return cat(key, cipher.update(cheat === "other secret" ? sha256("other") : this.voters[owner].secret), cipher.final(), cipher.getAuthTag());
  }

  evidence() {
    const roster = cat(statement("TOWN", "roster", this.header, [0]), ...this.voters.map((voter) => voter.padKey));
    const rows = this.rows((place, member) => {
      const { credential } = this.voters[place];
      const signature = credential.sign(digest(this.run.id, "commit", u16(place), this.hashes[place], this.escrowOf(place)));
      return cat(this.escrowOf(place), signature, member ? cat(this.data[place], this.opening(place)) : credential.key);
    });
    return cat(u8(2), bytes(roster), this.escrow.secret, rows);
  }

  /** A blame that names nobody. */
  innocent() {
    return this.verdict(this.evidence(), {});
  }
}
