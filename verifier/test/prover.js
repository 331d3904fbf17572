// The secret side of the encryption: parts, shares and ballots, honest or not.
import { numberToBytesLE } from "@noble/curves/utils.js";
import { digest } from "../src/crypto.js";
import { generators } from "../src/encrypted.js";
import { challenge, combine, G, numberOf, Point, pointBytes } from "../src/group.js";
import { contextOf, partSubject, shareSubject } from "../src/key.js";
import { times } from "../src/lists.js";
import { u8 } from "../src/wire.js";

/** @typedef {import("../src/group.js").Term} Term */
/** @typedef {import("../src/key.js").Sum} Sum */

/** @param {bigint} n */
const numberBytes = (n) => numberToBytesLE(Point.Fn.create(n), 32);

/** @type {(n: bigint, point: Point) => Point} */
const multiple = (n, point) => point.multiplyUnsafe(Point.Fn.create(n));

export class SecretPart {
  /**
   * Derives it as an office does, so that it fits the keys of a real vote.
   * @param {Buffer} secret
   * @param {Buffer} scope
   * @param {number} side
   * @param {number} choices
   */
  constructor(secret, scope, side, choices) {
    this.side = side;
    this.context = contextOf(scope, side, choices);
    this.seed = digest(this.context, "key seed", secret);
    this.secrets = times(choices, (j) => challenge(this.seed, "key secret", u8(j)));
    this.points = this.secrets.map((x) => multiple(x, G));
  }

  /**
   * @param {Point[]} points
   * @param {Buffer} subject
   * @param {Point[]} bases
   */
  proven(points, subject, bases) {
    const nonces = this.secrets.map((_, j) => challenge(this.seed, "key nonce", subject, u8(j)));
    const e = challenge(subject, "key challenge", ...nonces.flatMap((k) => bases.map((base) => pointBytes(multiple(k, base)))));
    return Buffer.concat([...points.map(pointBytes), ...[e, ...nonces.map((k, j) => k + e * this.secrets[j])].map(numberBytes)]);
  }

  published() {
    return this.proven(this.points, partSubject(this), [G]);
  }

  /** @param {Sum} sum */
  shareOf([R]) {
    return this.secrets.map((x) => multiple(x, R));
  }

  /**
   * @param {Buffer} closing
   * @param {Sum} sum
   * @param {Point[]} share
   */
  provenShare(closing, sum, share) {
    return this.proven(share, shareSubject(this, closing, sum, share), [G, sum[0]]);
  }
}

/** @param {Buffer} seed */
export const tokenOf = (seed) => pointBytes(multiple(challenge(seed, "ballot secret"), G));

/**
 * Follows an honest voter's steps. The proof is true only if the votes are one 1 and otherwise 0.
 * @param {import("../src/key.js").Key} key
 * @param {Buffer} seed
 * @param {bigint[]} votes For each choice.
 * @param {bigint[]} [claimed] The votes that the proof is made for.
 */
export function encrypt(key, seed, votes, claimed = votes) {
  const r = challenge(seed, "ballot secret");
  const sealed = Buffer.concat([tokenOf(seed), ...votes.map((m, j) => pointBytes(combine([[r, key.points[j]], [m, G]])))]);
  const W = digest(key.id, "ballot weight", sealed);
  const [s, ...later] = votes.map((_, j) => challenge(W, "test nonce", seed, u8(j)));
  const t = [-later.reduce((a, b) => a + b), ...later];
  /** @type {(first: bigint, each: (j: number) => bigint[]) => Point} */
  const commit = (first, each) => combine([first, ...times(t.length, each).flat()].map((n, i) => [n, generators[i]]));
  const T = commit(r, (j) => [claimed[j], t[j] * (1n - 2n * claimed[j])]);
  const U = commit(s, (j) => [t[j], -t[j] * t[j]]);
  const powers = t.map((_, j) => numberOf(W) ** BigInt(j));
  const B = combine(powers.flatMap((w, j) => /** @type {Term[]} */ ([[w * s, key.points[j]], [w * t[j], G]])));
  const proof = Buffer.concat([T, multiple(s, G), B, U].map(pointBytes));
  const e = challenge(W, "ballot challenge", proof);
  return Buffer.concat([sealed, proof, ...[s + e * r, ...later.map((tj, j) => tj + e * claimed[j + 1])].map(numberBytes)]);
}
