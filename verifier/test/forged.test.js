// An office of the rehearsal lies about its real ballots. A rehearsal's secrets are public, so all above the lie is signed afresh.
import assert from "node:assert/strict";
import { cpSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { openArchive } from "../src/archive.js";
import { digest } from "../src/crypto.js";
import { lanesOf, recordersOf } from "../src/manifest.js";
import { rootOf } from "../src/merkle.js";
import { parseSeal } from "../src/seal.js";
import { readStatement } from "../src/statement.js";
import { readEntries } from "../src/tiles.js";
import { decode, hex, Reader, u32 } from "../src/wire.js";
import { Closer, falseCounts, falseSum, movingShare } from "./closer.js";
import { bothSay, flipped, referendum, rehearsal, written } from "./programs.js";
import { Signer } from "./signer.js";
import { cat } from "./wire.js";

const archive = join(rehearsal, "archive");
const { m, offices } = openArchive(archive);
const signer = new Signer(m, (id, kind, index) => digest(Buffer.alloc(32), `rehearsal ${kind}`, u32(index), cat(id)));
const main = m.referenda.find(({ id }) => id === "main") ?? assert.fail();

/** @type {(office: {id: string}, file: string) => string} */
const pathOf = (office, file) => `offices/${office.id}/referenda/main/${file}`;
/** @param {string} path */
const real = (path) => readFileSync(join(archive, path));
/** @param {{id: string}} office */
const signedSeal = (office) => decode(real(pathOf(office, "seal")), readStatement);

// The smallest log with ballots of both kinds keeps the tests quick. Those of runs come first.
const [seal] = m.offices
  .filter((office) => office.roll && lanesOf(m, office).includes(main) && offices.has(`${office.id}/referenda/main/opening`))
  .map((office) => parseSeal(m, main, office, signedSeal(office)))
  .filter(({ tokens, lodged, spoilt }) => tokens > lodged + spoilt)
  .sort((a, b) => a.size - b.size);
const town = seal.office;
const entries = readEntries(offices.folder(`${town.id}/referenda/main`), seal);
const keySet = readStatement(new Reader(real(pathOf(town, "opening")).subarray(1))).body;
const closer = new Closer(signer, town, m.offices[keySet.readUInt32BE(1)], main);

/**
 * An archive of the town alone, with whatever it has signed.
 * @param {import("node:test").TestContext} t
 * @param {Buffer[]} log
 * @param {import("./closer.js").Lie} [lie]
 */
function forged(t, log, lie) {
  const { hash, opening, counts } = closer.open(keySet, log, lie);
  const text = signedSeal(town).body.toString()
    .replace(/^root .*/m, `root ${hex(rootOf(log))}`)
    .replace(/^counts .*\nno-answer .*/m, `counts ${counts.slice(0, -1).join(" ")}\nno-answer ${counts.at(-1)}`)
    .replace(/^closing .*/m, `closing ${hex(hash)}`);
  const dir = written(t, new Map(["format", "manifest"].map((path) => [path, real(path)])));
  cpSync(join(archive, "offices", town.id), join(dir, "offices", town.id), { recursive: true });
  for (const { id } of lanesOf(m, town)) if (id !== "main") rmSync(join(dir, "offices", town.id, "referenda", id), { recursive: true });
  const files = [...signer.log(town, "main", log), { path: "opening", content: opening }, { path: "seal", content: signer.statement(town, "seal", text) }];
  for (const { path, content } of files) writeFileSync(join(dir, pathOf(town, path)), content);
  return { dir, text };
}

test("signed afresh with no lie, the seal is the real one and nothing is wrong", (t) => {
  const { dir, text } = forged(t, entries);
  assert.deepEqual(cat(text), signedSeal(town).body);
  assert.match(bothSay(dir, 3), /Recounted 1 seals/);
});

for (const [name, log, lie, finding] of /** @type {[string, Buffer[], import("./closer.js").Lie, string][]} */ ([
  ["proof", entries.with(7, flipped(entries[7], -32)), {}, "entry 7: the ballot's proof is false"],
  ["share of the office", entries, movingShare(0), "the office's share is false"],
  ["share of the holders", entries, movingShare(1), "the holders' share is false"],
  ["sum", entries, falseSum, "the closing's sum is false"],
  ["count", entries, falseCounts, "decrypt"],
])) {
  test(`both programs name a false ${name}`, (t) => {
    const { dir } = forged(t, log, lie);
    const named = new RegExp(`office ${town.id}, referendum main\\b.*${finding}`);
    assert.match(bothSay(dir, 2), named);
    assert.match(referendum("audit", dir).stdout, named);
  });
}

test("both programs refuse a closing that three of six keepers have recorded", (t) => {
  const recorders = recordersOf(m, town);
  assert.equal(recorders.length, 6);
  const { dir } = forged(t, entries, { records: (closing) => closer.records(closing, recorders.slice(0, 3)) });
  assert.match(bothSay(dir, 2), /no majority of the holders/);
});
