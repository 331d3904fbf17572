// The docs' worked examples, and the corners that no small vote reaches.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { join } from "node:path";
import { test } from "node:test";
import { ed25519, ED25519_TORSION_SUBGROUP } from "@noble/curves/ed25519.js";
import { bytesToNumberLE, numberToBytesLE } from "@noble/curves/utils.js";
import { digest, sha256, signed } from "../src/crypto.js";
import { Fault } from "../src/fault.js";
import { elementBytes, polynomialOf, tagOf, VectorSum } from "../src/field.js";
import { times } from "../src/lists.js";
import { parseManifest } from "../src/manifest.js";
import { tilesOf } from "../src/tiles.js";
import { hex, u32, u8 } from "../src/wire.js";
import { bytes, cat, manifestFile, signManifest, unsignedManifest } from "./federation.js";
import { bothSay, flipped, referendum, written } from "./programs.js";
import { honestRuns, publish } from "./publish.js";

const { Point } = ed25519;
const order = Point.Fn.ORDER;
const torsion = ED25519_TORSION_SUBGROUP.map((point) => Point.fromHex(point));

test("the worked example of shuffle.md", () => {
  const run = Buffer.from(times(32, (i) => i));
  const [a, b] = [5, 6].map((referendum) => tagOf(run, referendum, Buffer.alloc(32)));
  assert.equal(a, 0x399da8e3f15920a2f366325084e24b6fn);
  const polynomial = polynomialOf([1n, 2n, 3n].map((k) => a ** k + b ** k), 2);
  assert.deepEqual(polynomial, [0x522c158ada02ed3be2c75c11e5ab9718n, 0x422a0a9b15ac4f7ecf7ff1dc1ff96a7fn]);
  const pad = new VectorSum(1, 2);
  pad.removePad(run, 1, 0);
  assert.deepEqual(pad.lanes(), [[0x729000b62a499fd0a9f39a6add2e7781n, 0x705d76ae4ab99fe5a6f69b3148c2363en]]);
});

test("the worked example of formats.md", () => {
  const [run, token] = [Buffer.alloc(32, 0x22), Buffer.from(ed25519.getPublicKey(Buffer.alloc(32, 0x33)))];
  assert.equal(hex(elementBytes(tagOf(run, 0, token))), "703d36631409f87508f8c0115cfa9dfb");
  const message = digest(Buffer.alloc(32, 0x11), "ballot", u8(1), u8(2), run, u32(0), token, u8(1));
  assert.equal(hex(message), "2857efef9205d3ddc8543c348da851cef73758a977624c1eaa6a5ea2a4a9d31a");
});

test("tiles beyond the first thousand are named in groups", () => {
  const paths = [...tilesOf(0, 4321 * 256 + 9)].map((tile) => tile.path);
  assert.deepEqual([paths[7], paths[1000], paths[4321]], ["tile/0/007", "tile/0/x001/000", "tile/0/x004/321.p/9"]);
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

test("both programs take the same odd signatures of a hostile voter", (t) => {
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
    const odd = shuffle.ballot({ key, sign: (message) => oddSignature(key, scalar, message, r, addToS) }, 0);
    bothSay(written(t, publish({ runs: [shuffle], entries: (e) => (e[1] = odd) })), status);
  }
});

test("a key of small order signs nothing", () => {
  const keys = [...torsion.map((point) => point.toBytes()), numberToBytesLE(Point.Fp.ORDER + 1n, 32)];
  const forgery = Buffer.concat([Point.ZERO.toBytes(), Buffer.alloc(32)]);
  for (const key of keys) assert(!signed(Buffer.from(key), sha256(), forgery));
});

/** @param {Buffer} file */
function isManifest(file) {
  try {
    parseManifest(file);
    return true;
  } catch (error) {
    assert(error instanceof Fault, String(error));
    return false;
  }
}

test("a manifest with any byte changed is refused", () => {
  for (let offset = 0; offset < manifestFile.length; offset++) assert(!isManifest(flipped(manifestFile, offset)));
});

/**
 * Has the organiser sign a changed manifest, and gives the answer that both programs must share.
 * @param {import("node:test").TestContext} t
 * @param {number} offset
 * @param {Buffer} put
 */
function bothTake(t, offset, put, removed = 1) {
  const file = signManifest(cat(unsignedManifest.subarray(0, offset), put, unsignedManifest.subarray(offset + removed)));
  const shown = referendum("manifest", "show", join(written(t, new Map([["manifest", file]])), "manifest"));
  assert.equal(isManifest(file), shown.status === 0, `${hex(put)} at ${offset}: ${shown.stderr}`);
  return shown.status === 0;
}

test("both programs take the same addresses and options", (t) => {
  /** @type {(from: string[], to: string[]) => boolean} */
  const takes = (from, to) => {
    const old = cat(...from.map(bytes));
    return bothTake(t, unsignedManifest.indexOf(old), cat(...to.map(bytes)), old.length);
  };
  for (const address of ["[::1]:1", "[::ffff:1.2.3.4]:65535"]) assert(takes(["127.0.0.1:7000"], [address]));
  for (const address of ["[fe80::1%eth0]:1", "a:0", "a:65536", ":1"]) assert(!takes(["127.0.0.1:7000"], [address]));
  for (const options of [["ß", "SS"], ["a", "."], ["(", "["]]) assert(takes(["yes", "no"], options));
  for (const options of [["ς", "σ"], ["SÌ", "sì"], ["a\u00a0", "b"]]) assert(!takes(["yes", "no"], options));
});

test("both programs take the same manifests, when the organiser signs changed ones", (t) => {
  const verdicts = times(300, (seed) => {
    const random = sha256(`manifest ${seed}`);
    return bothTake(t, random.readUInt32BE() % unsignedManifest.length, u8(seed % 2 ? random[4] : random[4] % 5));
  });
  assert(verdicts.includes(true) && verdicts.includes(false));
});
