// Known answers for a shuffle, and the corners that no small vote reaches.
import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { sha256 } from "../src/crypto.js";
import { holds } from "../src/fault.js";
import { polynomialOf, tagOf, VectorSum } from "../src/field.js";
import { times } from "../src/lists.js";
import { parseManifest } from "../src/manifest.js";
import { tilesOf } from "../src/tiles.js";
import { hex, u8 } from "../src/wire.js";
import { changedManifest, manifestFile, signManifest, unsignedManifest, version } from "./federation.js";
import { flipped, referendum, written } from "./programs.js";
import { bytes, cat, u64 } from "./wire.js";

test("a tag, a polynomial and a pad of a stored run", () => {
  const run = Buffer.from(times(32, (i) => i));
  const [a, b] = [5, 6].map((referendum) => tagOf(run, referendum, Buffer.alloc(32)));
  assert.equal(a, 0x399da8e3f15920a2f366325084e24b6fn);
  const polynomial = polynomialOf([1n, 2n, 3n].map((k) => a ** k + b ** k), 2);
  assert.deepEqual(polynomial, [0x522c158ada02ed3be2c75c11e5ab9718n, 0x422a0a9b15ac4f7ecf7ff1dc1ff96a7fn]);
  const pad = new VectorSum(1, 2);
  pad.removePad(run, 1, 0);
  assert.deepEqual(pad.lanes(), [[0x729000b62a499fd0a9f39a6add2e7781n, 0x705d76ae4ab99fe5a6f69b3148c2363en]]);
});

test("tiles beyond the first thousand are named in groups", () => {
  const paths = [...tilesOf(0, 4321 * 256 + 9)].map((tile) => tile.path);
  assert.deepEqual([paths[7], paths[1000], paths[4321]], ["tile/0/007", "tile/0/x001/000", "tile/0/x004/321.p/9"]);
});

/** @param {Buffer} file */
const isManifest = (file) => holds(() => parseManifest(file));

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
  const file = signManifest(changedManifest(offset, put, removed));
  const shown = referendum("manifest", "show", join(written(t, new Map([["manifest", file]])), "manifest"));
  assert.equal(isManifest(file), shown.status === 0, `${hex(put)} at ${offset}: ${shown.stderr}`);
  return shown.status === 0;
}

test("both programs take a manifest only under the version whose layout it has", (t) => {
  const taken = [0, 1, 2, 3, 4, 5, 6, 7, 8, 255].filter((n) => bothTake(t, "referendum manifest\n".length, u8(n)));
  assert.deepEqual(taken, [version]);
});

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

test("both programs take the same rules of decision", (t) => {
  const start = unsignedManifest.indexOf(u64(2000)) + 8;
  const end = unsignedManifest.indexOf(bytes("en"), start);
  const verdicts = times(end - start, (i) => [1, 3, 16].map((byte) => bothTake(t, start + i, u8(byte)))).flat();
  assert(verdicts.includes(true) && verdicts.includes(false));
});
