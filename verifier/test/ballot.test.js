// The signatures of ballots: ladders under a manifest of version 2, and Ed25519 under one of version 1.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { ed25519, ED25519_TORSION_SUBGROUP } from "@noble/curves/ed25519.js";
import { bytesToNumberLE, numberToBytesLE } from "@noble/curves/utils.js";
import { readBallot, signedByToken } from "../src/ballot.js";
import { digest, sha256, signed } from "../src/crypto.js";
import { elementBytes, polynomialOf, tagOf } from "../src/field.js";
import { times } from "../src/lists.js";
import { decode, hex, u32, u8 } from "../src/wire.js";
import { cat, m } from "./federation.js";
import { bothSay, flipped, written } from "./programs.js";
import { honestRuns, publish } from "./publish.js";
import { Shuffle } from "./shuffle.js";
import { ballotOf, ed25519Token, ladder } from "./token.js";

const { Point } = ed25519;
const order = Point.Fn.ORDER;
const torsion = ED25519_TORSION_SUBGROUP.map((point) => Point.fromHex(point));

// The worked example of formats.md.
const [hash, run, seed] = [0x11, 0x22, 0x33].map((byte) => Buffer.alloc(32, byte));
/** @type {(token: string, signature: string) => Buffer} */
const spelt = (token, signature) => cat(u8(1), u8(2), run, u32(0), Buffer.from(token, "hex"), u8(1), Buffer.from(signature, "hex"));
/** @type {Record<number, Buffer>} */
const examples = {
  1: spelt(
    "17cb79fb2b4120f2b1ec65e4198d6e08b28e813feb01e4a400839b85e18080ce",
    "647288454bc0baf9a9723706df24e526b79b48706aa1f6c251874a8d8bf0abd68ac76fff8af3bb6fc68d1e544f2b5be667a88273bb9e9eb380c398556e523104",
  ),
  2: spelt(
    "cebb72492f908a12dcc70137a116fd740dffda4aa71e496a3c90841e0d8c31a7",
    "adf689f3c5f240fe63b91b107cd4ba03a42d5f1e9013cc6c187586fb66fa80e34e080baf8e9d7d3acc640d3d906e83488347b8b651482b8252ed1720617a144c",
  ),
};

/**
 * @param {Buffer} entry
 * @param {number} version
 */
const valid = (entry, version, options = 2, manifestHash = hash) =>
  decode(entry, (r) => {
    r.take(2);
    return signedByToken({ version, hash: manifestHash }, options, readBallot(r));
  });

/**
 * The most that a stranger can do for another choice: one half can be climbed, and the other would have to go down.
 * @param {Buffer} ballot
 * @param {ReturnType<typeof ladder>["step"]} step
 * @param {number} options
 * @param {number} choice
 */
function climbed(ballot, step, options, choice) {
  const halves = [ballot.subarray(71, 103), ballot.subarray(103)];
  for (let height = ballot[70] + 1; height <= choice; height++) halves[0] = step(0, height, halves[0]);
  for (let height = options - ballot[70]; height < options - choice; height++) halves[1] = step(1, height, halves[1]);
  return cat(ballot.subarray(0, 70), u8(choice), ...halves);
}

test("the worked example of formats.md", () => {
  const token = ladder(hash, run, 0, 2, seed);
  assert.deepEqual(ballotOf(run, 0, token, 1), examples[2]);
  const tag = tagOf(run, 0, token.key);
  assert.equal(hex(elementBytes(tag)), "38cdfc831ebf4aafed1bdab65b93e9ad");
  assert.deepEqual(polynomialOf([tag, tag ** 2n], 1), [0x4732037ce140b55012e42549a46c1652n]);
});

test("the worked example under version 1", () => {
  const token = Buffer.from(ed25519.getPublicKey(seed));
  assert.deepEqual(token, examples[1].subarray(38, 70));
  assert.equal(hex(elementBytes(tagOf(run, 0, token))), "703d36631409f87508f8c0115cfa9dfb");
  const message = digest(hash, "ballot", examples[1].subarray(0, 71));
  assert.equal(hex(message), "2857efef9205d3ddc8543c348da851cef73758a977624c1eaa6a5ea2a4a9d31a");
});

for (const version of [1, 2]) {
  test(`a ballot of version ${version} is valid only as it is, and under its own manifest`, () => {
    const ballot = examples[version];
    assert(valid(ballot, version));
    assert(!valid(ballot, 3 - version));
    assert(!valid(ballot, version, 2, flipped(hash)));
    for (let offset = 2; offset < ballot.length; offset++) assert(!valid(flipped(ballot, offset), version), `byte ${offset}`);
  });
}

test("a ladder's signature is valid for its own choice alone, however it is climbed", () => {
  for (const options of [2, 3, 4, 32]) {
    const token = ladder(hash, run, 0, options, seed);
    for (const choice of times(options, (i) => i)) {
      const ballot = ballotOf(run, 0, token, choice);
      for (const other of [...times(options + 1, (i) => i), 255]) {
        const forged = climbed(ballot, token.step, options, other);
        assert.equal(valid(forged, 2, options), other === choice, `${choice} to ${other} of ${options}`);
      }
      assert(!valid(cat(ballot.subarray(0, 71), ballot.subarray(103), ballot.subarray(71, 103)), 2, options));
      assert(!valid(ballot, 2, options + 1));
    }
  }
});

test("a ladder signs no choice beyond the last, even one that starts beneath the foot", () => {
  const { step } = ladder(hash, run, 0, 2, seed);
  const key = digest(digest(hash, "token", run, u32(0)), "ladder top", seed, step(1, 1, step(1, 0, seed)));
  assert(!valid(ballotOf(run, 0, { key, sign: () => cat(seed, seed) }, 2), 2));
});

const falseSignature = /wrong: office TOWN, referendum rail, entry 1: the ballot's signature is false/;

test("both programs refuse a ballot with either half of its signature altered", (t) => {
  for (const offset of [71, 102, 103, 134]) {
    assert.match(bothSay(written(t, publish({ entries: (e) => (e[1] = flipped(e[1], offset)) })), 2), falseSignature);
  }
});

test("both programs refuse tokens of the other version's kind, though their batch issued them", (t) => {
  const runs = [new Shuffle({ term: 1, first: 0, tokenVersion: 3 - m.version })];
  assert.match(bothSay(written(t, publish({ runs })), 2), falseSignature);
});

test("both programs refuse a signature that was climbed to another choice", { skip: m.version !== 2 }, (t) => {
  const [shuffle] = honestRuns;
  const token = ladder(m.hash, shuffle.run.id, 0, 3, shuffle.tokens[0].seed);
  for (const from of [0, 1, 2]) {
    for (const to of [0, 1, 2]) {
      const files = publish({ entries: (e) => (e[1] = climbed(shuffle.ballot(token, from), token.step, 3, to)) });
      const text = bothSay(written(t, files), from === to ? 0 : 2);
      if (from !== to) assert.match(text, falseSignature);
    }
  }
});

/**
 * A signature whose R is given as it is spelt, and is taken to be of small order.
 * @param {Buffer} key
 * @param {bigint} scalar
 * @param {Buffer} message
 * @param {Uint8Array} r
 */
function oddSignature(key, scalar, message, r, addToS = 0n) {
  const k = bytesToNumberLE(createHash("sha512").update(r).update(key).update(message).digest());
  return Buffer.concat([r, numberToBytesLE(((k * scalar) % order) + addToS, 32)]);
}

test("both programs take the same odd signatures of a hostile voter", { skip: m.version !== 1 }, (t) => {
  const [shuffle] = honestRuns;
  const [{ key, seed }] = shuffle.tokens;
  const { scalar } = ed25519.utils.getExtendedPublicKey(seed);
  const unreducedIdentity = numberToBytesLE(Point.Fp.ORDER + 1n, 32);
  const negativeZero = numberToBytesLE(2n ** 255n + 1n, 32);
  for (const [r, addToS, status] of /** @type {[Uint8Array, bigint, number][]} */ ([
    ...torsion.map((point) => [point.toBytes(), 0n, 0]),
    [Point.ZERO.toBytes(), order, 2],
    [unreducedIdentity, 0n, 2],
    [negativeZero, 0n, 2],
  ])) {
    const odd = shuffle.ballot(ed25519Token(m.hash, { key, seed, sign: (message) => oddSignature(key, scalar, message, r, addToS) }), 0);
    bothSay(written(t, publish({ runs: [shuffle], entries: (e) => (e[1] = odd) })), status);
  }
});

test("a key of small order signs nothing", () => {
  const keys = [...torsion.map((point) => point.toBytes()), numberToBytesLE(Point.Fp.ORDER + 1n, 32)];
  const forgery = Buffer.concat([Point.ZERO.toBytes(), Buffer.alloc(32)]);
  for (const key of keys) assert(!signed(Buffer.from(key), sha256(), forgery));
});
