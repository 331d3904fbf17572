// The signatures of ballots: menus under a manifest of version 2 or later with at most eight choices, and Ed25519 otherwise.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { ed25519, ED25519_TORSION_SUBGROUP } from "@noble/curves/ed25519.js";
import { bytesToNumberLE, numberToBytesLE } from "@noble/curves/utils.js";
import { readBallot, signedByToken } from "../../src/ballot.js";
import { digest, sha256, signed } from "../../src/crypto.js";
import { elementBytes, polynomialOf, tagOf } from "../../src/field.js";
import { times } from "../../src/lists.js";
import { decode, hex, u32, u8 } from "../../src/wire.js";
import { choiceCount, keyOf, m, takesMenus } from "../federation.js";
import { bothSay, flipped, written } from "../programs.js";
import { honestRuns, publish } from "../publish.js";
import { Shuffle } from "../shuffle.js";
import { ballotOf, ed25519Token, menu } from "../token.js";
import { cat } from "../wire.js";

const { Point } = ed25519;
const order = Point.Fn.ORDER;
const torsion = ED25519_TORSION_SUBGROUP.map((point) => Point.fromHex(point));

// Known answers, from the manual of release 0.6.0.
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
    "123bf65d888f27896d2ed9874b8b7b92ec861d0e00f6aa117847857e4e82a0d6",
    "5912f97f3a60d7c253fb2bfd947faca36b83c6afa88f3abc4e8689a763cfd151b67b1d4755455751dd8ea70997de9ac9c1b445cb813b96b589cce68e9aacd77e",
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

/** @type {(ballot: Buffer, choice: number) => Buffer} The same signature under another choice. */
const moved = (ballot, choice) => cat(ballot.subarray(0, 70), u8(choice), ballot.subarray(71));

test("the known answer for a menu", () => {
  const token = menu(hash, run, 0, seed);
  assert.deepEqual(ballotOf(run, 0, token, 1), examples[2]);
  const tag = tagOf(run, 0, token.key);
  assert.equal(hex(elementBytes(tag)), "38e94ed355c11b8924d6528993117bcb");
  assert.deepEqual(polynomialOf([tag, tag ** 2n], 1), [0x4716b12caa3ee476db29ad766cee8434n]);
});

test("the known answer under version 1", () => {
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

test("the manifest sets the kind of token, for every option", () => {
  const [tree, pair] = [menu(hash, run, 0, seed), ed25519Token(hash, keyOf("a token"))];
  for (const version of [1, 2]) {
    for (const options of [2, 3, 7, 8, 9, 32]) {
      const menus = version === 2 && options <= 8;
      // A menu has secrets for options that do not exist, and a key signs anything.
      for (const choice of times(33, (i) => i)) {
        const where = `version ${version}, option ${choice} of ${options}`;
        assert.equal(valid(ballotOf(run, 0, tree, choice), version, options), menus && choice < options, where);
        assert.equal(valid(ballotOf(run, 0, pair, choice), version, options), !menus && choice < options, where);
      }
    }
  }
});

// A stranger who has seen the ballots of all other options knows every node, and every secret but one.
test("a menu signs a choice only with its secret", () => {
  const token = menu(hash, run, 0, seed);
  const guesses = [...times(8, token.secret), ...times(14, (i) => token.node(2 + i))];
  for (const choice of times(8, (i) => i)) {
    const ballot = ballotOf(run, 0, token, choice);
    for (const [i, guess] of guesses.entries()) {
      assert.equal(valid(cat(ballot.subarray(0, 71), guess, ballot.subarray(87)), 2, 8), i === choice, `${choice} with guess ${i}`);
    }
    for (const other of times(256, (i) => i)) assert.equal(valid(moved(ballot, other), 2, 8), other === choice, `${choice} to ${other}`);
    for (let offset = 2; offset < ballot.length; offset++) assert(!valid(flipped(ballot, offset), 2, 8), `${choice}, byte ${offset}`);
  }
});

const falseSignature = /wrong: office TOWN, referendum rail, entry 1: the ballot's signature is false/;

test("both programs refuse a ballot with any quarter of its signature altered", (t) => {
  for (const offset of [71, 86, 87, 102, 103, 118, 119, 134]) {
    assert.match(bothSay(written(t, publish({ entries: (e) => (e[1] = flipped(e[1], offset)) })), 2), falseSignature);
  }
});

test("both programs refuse tokens of the wrong kind, though their batch issued them", (t) => {
  const runs = [new Shuffle({ term: 1, first: 0, menus: !takesMenus })];
  assert.match(bothSay(written(t, publish({ runs })), 2), falseSignature);
});

test("both programs take each option, and refuse its signature for another", (t) => {
  const [shuffle] = honestRuns;
  for (const from of times(choiceCount, (i) => i)) {
    for (const to of times(3, (i) => (from + i) % choiceCount)) {
      const files = publish({ entries: (e) => (e[1] = moved(shuffle.ballot(shuffle.tokens[0], from), to)) });
      const text = bothSay(written(t, files), from === to ? 0 : 2);
      if (from !== to) assert.match(text, falseSignature);
    }
  }
});

test("both programs refuse a choice beyond the last, though its token signed it", (t) => {
  const [shuffle] = honestRuns;
  const files = publish({ entries: (e) => (e[1] = shuffle.ballot(shuffle.tokens[0], choiceCount)) });
  assert.match(bothSay(written(t, files), 2), /wrong: office TOWN, referendum rail, entry 1: /);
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

test("both programs take the same odd signatures of a hostile voter", { skip: takesMenus }, (t) => {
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
