// A ballot's two wrappings, and the proof that one is spoilt: "Parcels" in docs/lodging.md.
import { createCipheriv } from "node:crypto";
import { digest } from "./crypto.js";
import { allHold } from "./encrypted.js";
import { holds } from "./fault.js";
import { challenge, combine, derivePoint, G, pointBytes, readNumber, readPoint } from "./group.js";
import { decode } from "./wire.js";

/** @typedef {import("./group.js").Point} Point */
/** @typedef {{owner: Buffer, stub: Buffer}} Input An envelope's owner is 32 zeros. */

/** The generator that blinds commitments. */
export const H = derivePoint("referendum/1 generator lodging");

/** What a parcel adds to its content: C, E and the maker's proof. */
export const overhead = 128;

export const nobody = Buffer.alloc(32);

/** @param {Buffer} parcel */
export const stubOf = (parcel) => Buffer.concat([parcel.subarray(0, 32), digest(nobody, "parcel", parcel)]);

/** @param {Buffer} parcel */
const ephemeralOf = (parcel) => parcel.subarray(32, 64);

/** The envelopes or the deposits of one lane. */
export class Layer {
  /**
   * @param {Buffer} scope
   * @param {Point} key
   * @param {number} size That of each content.
   * @param {(content: Buffer) => Buffer} faceOf What a mix publishes of a content.
   */
  constructor(scope, key, size, faceOf) {
    this.scope = scope;
    this.key = key;
    this.size = size;
    this.faceOf = faceOf;
    this.faceSize = faceOf(Buffer.alloc(size)).length;
  }

  /** @param {Buffer} face */
  numberOf(face) {
    return challenge(this.scope, "parcel face", face);
  }

  /**
   * Whether an input is proven to be badly made.
   * @param {Input} input
   * @param {{parcel: Buffer, shared: Buffer}} proof
   */
  spoilt({ owner, stub }, { parcel, shared }) {
    if (parcel.length !== this.size + overhead || !stubOf(parcel).equals(stub)) return false;
    if (!holds(() => this.made(owner, parcel))) return shared.length === 0;
    return holds(() => this.agreed(parcel, shared)) && !this.opens(owner, parcel, shared.subarray(0, 32));
  }

  /**
   * Whether the maker's proof is true.
   * @param {Buffer} owner
   * @param {Buffer} parcel
   */
  made(owner, parcel) {
    const E = decode(ephemeralOf(parcel), readPoint);
    const { R, z } = decode(parcel.subarray(-64), (r) => ({ R: readPoint(r), z: readNumber(r) }));
    const c = challenge(this.scope, "parcel made", owner, parcel.subarray(0, -32));
    return allHold([[[1n, R], [c, E], [-z, G]]]);
  }

  /**
   * Whether the mixer has shown its secret times the parcel's E.
   * @param {Buffer} parcel
   * @param {Buffer} shared
   */
  agreed(parcel, shared) {
    const E = decode(ephemeralOf(parcel), readPoint);
    const { S, A, B, z } = decode(shared, (r) => ({ S: readPoint(r), A: readPoint(r), B: readPoint(r), z: readNumber(r) }));
    const c = challenge(this.scope, "spoilt parcel", ephemeralOf(parcel), shared.subarray(0, -32));
    return allHold([[[1n, A], [c, this.key], [-z, G]], [[1n, B], [c, S], [-z, E]]]);
  }

  /**
   * Whether the parcel decrypts to what its C commits to.
   * @param {Buffer} owner
   * @param {Buffer} parcel
   * @param {Buffer} shared The point S.
   */
  opens(owner, parcel, shared) {
    const key = digest(this.scope, "parcel key", owner, ephemeralOf(parcel), shared);
    const content = createCipheriv("aes-256-ctr", digest(key, "parcel stream"), Buffer.alloc(16)).update(parcel.subarray(64, -64));
    const C = combine([[this.numberOf(this.faceOf(content)), G], [challenge(key, "parcel blinder"), H]]);
    return pointBytes(C).equals(parcel.subarray(0, 32));
  }
}
