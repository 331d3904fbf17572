// Signs in the name of any office of a vote whose secrets are known.
import assert from "node:assert/strict";
import { sign } from "node:crypto";
import { digest, importSecret, publicOf } from "../src/crypto.js";
import { times } from "../src/lists.js";
import { leafHash, rootOf } from "../src/merkle.js";
import { majority, messageOf } from "../src/statement.js";
import { hashTiles, keyId, tilesOf } from "../src/tiles.js";
import { hex, u16, u32, u8 } from "../src/wire.js";
import { bytes, cat } from "./wire.js";

/** @typedef {import("../src/manifest.js").Office} Office */

/** @param {Buffer} seed */
export function keyFrom(seed) {
  const secret = importSecret("Ed25519", seed);
  return { seed, key: publicOf(secret), sign: (/** @type {Buffer} */ message) => sign(null, message, secret) };
}

export class Signer {
  /**
   * @param {import("../src/manifest.js").Manifest} m
   * @param {(id: string, kind: "replica" | "shared", index: number) => Buffer} secretOf
   */
  constructor(m, secretOf) {
    this.m = m;
    this.secretOf = secretOf;
  }

  /** @param {string} id */
  office(id) {
    return this.m.byId.get(id) ?? assert.fail(id);
  }

  /**
   * @param {Office} office
   * @param {string} purpose
   * @param {Buffer | string} body
   * @param {number[]} [replicas]
   */
  statement(office, purpose, body, replicas = times(majority(office), (i) => 2 * i).reverse()) {
    const message = messageOf(this.m, office, purpose, cat(body));
    const signatures = replicas.map((i) => cat(u8(i), keyFrom(this.secretOf(office.id, "replica", i)).sign(message)));
    return cat(u32(office.index), bytes(body), u8(replicas.length), ...signatures);
  }

  /**
   * The tiles and the checkpoint, by their paths in the log's folder.
   * @param {Office} office
   * @param {string} referendum
   * @param {Buffer[]} entries
   * @returns {Generator<{path: string, content: Buffer}>}
   */
  *log(office, referendum, entries) {
    for (const { first, width, path } of tilesOf("entries", entries.length)) {
      yield { path, content: cat(...entries.slice(first, first + width).flatMap((entry) => [u16(entry.length), entry])) };
    }
    yield* hashTiles(entries.map(leafHash));
    const origin = `referendum/${hex(this.m.hash)}/${office.id}/${referendum}`;
    const text = cat(`${origin}\n${entries.length}\n${rootOf(entries).toString("base64")}\n`);
    const keys = times(majority(office), (i) => keyFrom(this.secretOf(office.id, "replica", i)));
    const notes = keys.map(({ key, sign }) => `— ${origin} ${cat(keyId(origin, key), sign(text)).toString("base64")}\n`);
    yield { path: "checkpoint", content: cat(text, "\n", ...notes) };
  }

  /**
   * The secrets from which the office's parts come, and its holders'.
   * @param {Office} office
   * @param {Office} dealer
   */
  seeds(office, dealer) {
    return [this.secretOf(office.id, "shared", 0), digest(this.m.hash, "holders' seed", u32(office.index), this.secretOf(dealer.id, "shared", 0))];
  }
}
