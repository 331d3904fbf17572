// Plays an office and its holders from the deal to the opening. Whatever a lie changes, all that follows is made afresh.
import assert from "node:assert/strict";
import { sha256 } from "../src/crypto.js";
import { G, Point, pointBytes } from "../src/group.js";
import { keyOf, scopeOf } from "../src/key.js";
import { sum, times } from "../src/lists.js";
import { kinds } from "../src/log.js";
import { holdersOf, lanesOf, recordersOf } from "../src/manifest.js";
import { rootOf } from "../src/merkle.js";
import { messageOf } from "../src/statement.js";
import { u32, u8 } from "../src/wire.js";
import { SecretPart } from "./prover.js";
import { cat, list, u64 } from "./wire.js";

/** @typedef {import("../src/manifest.js").Office} Office */
/**
 * @typedef {object} Lie
 * @property {(ballots: Buffer[]) => Buffer[]} [summed] The ballots that are added up.
 * @property {(body: Buffer) => Buffer} [closing]
 * @property {(closing: Buffer) => Buffer} [records] The flag and the list, given the closing's hash.
 * @property {(share: Point[], side: number) => Point[]} [share]
 * @property {(counts: number[]) => number[]} [counts]
 */

/** @param {Point} point A small multiple of G. */
function logarithm(point) {
  for (let count = 0, rest = point; count < 10000; count++, rest = rest.subtract(G)) if (rest.is0()) return count;
  return assert.fail("the sum does not decrypt");
}

export class Closer {
  /**
   * @param {import("./signer.js").Signer} signer
   * @param {Office} office
   * @param {Office} dealer
   * @param {import("../src/manifest.js").Referendum} referendum
   */
  constructor(signer, office, dealer, referendum) {
    this.signer = signer;
    this.office = office;
    this.dealer = dealer;
    this.referendum = referendum;
    this.parts = this.partsIn(referendum);
    this.key = keyOf(scopeOf(signer.m, office, referendum), this.parts);
  }

  /** @param {import("../src/manifest.js").Referendum} lane */
  partsIn(lane) {
    const scope = scopeOf(this.signer.m, this.office, lane);
    return this.signer.seeds(this.office, this.dealer).map((seed, side) => new SecretPart(seed, scope, side, lane.options.length + 1));
  }

  /**
   * The body of a key set. Its locked seeds are zeros, which only a holder could tell.
   * @param {(part: Buffer, side: number) => Buffer} [change]
   */
  keySet(change = (part) => part, dealer = this.dealer, dealtFor = this.office, lodgingKey = G) {
    const { signer, office } = this;
    const lanes = lanesOf(signer.m, office).map((lane) => this.partsIn(lane));
    const lodgingKeys = signer.m.lodging ? [pointBytes(lodgingKey)] : [];
    const [own, held] = times(2, (side) => [...lanes.map((parts) => change(parts[side].published(), side)), ...lodgingKeys]);
    const locked = Buffer.alloc(48 * (holdersOf(signer.m, office).length - 1));
    return cat(u8(1), signer.statement(dealer, "deal", cat(u8(1), u32(dealtFor.index), ...held, locked)), ...own);
  }

  /**
   * @param {Buffer} closing Its hash.
   * @param {Office[]} holders
   */
  records(closing, holders = recordersOf(this.signer.m, this.office).slice(0, this.office.keepersRecord ? 4 : 2)) {
    return cat(u8(0), list(holders.map((holder) => this.signer.statement(holder, "recorded closing", closing))));
  }

  /**
   * @param {Buffer} keySet Its body.
   * @param {Buffer[]} entries Of the sealed log.
   * @param {Lie} lie
   */
  open(keySet, entries, lie = {}) {
    const { signer, office, parts } = this;
    const all = entries.filter((entry) => entry[1] === kinds.ballot);
    const ballots = lie.summed?.(all) ?? all;
    const column = (/** @type {number} */ i) => ballots.map((ballot) => Point.fromBytes(ballot.subarray(39 + 32 * i, 71 + 32 * i)));
    const added = times(1 + this.key.points.length, (i) => column(i).reduce((a, b) => a.add(b)));
    const honest = cat(u8(1), u32(this.referendum.index), sha256(keySet), u64(entries.length), rootOf(entries), u64(ballots.length), ...added.map(pointBytes));
    const body = lie.closing?.(honest) ?? honest;
    const [closing, hash] = [signer.statement(office, "closing", body), messageOf(signer.m, office, "closing", body)];
    const shares = parts.map((part, side) => lie.share?.(part.shareOf(added), side) ?? part.shareOf(added));
    const decrypted = added.slice(1).map((point, j) => logarithm(point.subtract(shares[0][j]).subtract(shares[1][j])));
    assert.equal(sum(decrypted), ballots.length);
    const counts = lie.counts?.(decrypted) ?? decrypted;
    const warrant = cat(u8(1), signer.statement(office, "key set", keySet), closing, lie.records?.(hash) ?? this.records(hash));
    const opening = cat(warrant, ...parts.map((part, side) => part.provenShare(hash, added, shares[side])), ...counts.map(u64));
    return { closing, hash, opening, counts };
  }
}

/**
 * A share by which one ballot for the second option decrypts as one for the first.
 * @param {number} liar The side.
 * @returns {Lie}
 */
export const movingShare = (liar) => ({ share: ([a, b, ...rest], side) => (side === liar ? [a.subtract(G), b.add(G), ...rest] : [a, b, ...rest]) });

/** @type {Lie} One ballot is added twice, in place of another. */
export const falseSum = { summed: ([first, , ...rest]) => [first, first, ...rest] };

/** @type {Lie} */
export const falseCounts = { counts: ([a, b, ...rest]) => [a + 1, b - 1, ...rest] };
