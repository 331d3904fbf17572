// The notation of docs/manifest.md: integers, byte strings, lists and texts.
import { isUtf8 } from "node:buffer";
import { must } from "./fault.js";
import { between, times } from "./lists.js";

export class Reader {
  offset = 0;

  /** @param {Buffer} data */
  constructor(data) {
    this.data = data;
  }

  /** @param {number} length */
  take(length) {
    must(length <= this.left(), "bytes are missing");
    return this.data.subarray(this.offset, (this.offset += length));
  }

  left() {
    return this.data.length - this.offset;
  }

  /** @param {number} start An earlier offset. */
  since(start) {
    return this.data.subarray(start, this.offset);
  }

  u8() {
    return this.take(1)[0];
  }

  flag() {
    const flag = this.u8();
    must(flag <= 1, "a flag is neither 0 nor 1");
    return flag === 1;
  }

  u16() {
    return this.take(2).readUInt16BE();
  }

  u32() {
    return this.take(4).readUInt32BE();
  }

  u64() {
    return this.take(8).readBigUInt64BE();
  }

  bytes() {
    return this.take(this.u32());
  }

  /**
   * @template T
   * @param {(r: Reader) => T} item
   */
  list(item) {
    const count = this.u32();
    must(count <= this.left(), "a list is longer than its file");
    return times(count, () => item(this));
  }

  /** @param {string} [header] What a file starts with. */
  version(header = "", latest = 1) {
    must(this.take(header.length).toString() === header, "the header is wrong");
    const version = this.u8();
    must(between(version, 1, latest), "the version is unknown");
    return version;
  }
}

/**
 * Reads a whole record, and refuses any byte after it.
 * @template T
 * @param {Buffer} data
 * @param {(r: Reader) => T} read
 */
export function decode(data, read) {
  const r = new Reader(data);
  const value = read(r);
  must(r.left() === 0, "bytes are left over");
  return value;
}

/** @param {number} length */
const unsigned = (length) => (/** @type {number} */ n) => {
  const out = Buffer.alloc(length);
  out.writeUIntBE(n, 0, length);
  return out;
};
export const u8 = unsigned(1);
export const u16 = unsigned(2);
export const u32 = unsigned(4);

/** @param {Buffer} data */
export const hex = (data) => data.toString("hex");

/**
 * Reads a name, a question or a reason. Such a text cannot disguise itself on a screen.
 * @param {Buffer} data
 * @param {number} most bytes
 */
export function plainText(data, most) {
  must(between(data.length, 1, most) && isUtf8(data), `a text is not 1 to ${most} bytes of UTF-8`);
  const text = data.toString();
  must(!/^\p{White_Space}|\p{White_Space}$|[\p{Cc}\u2028-\u202e\ufffd]/u.test(text), "a text has a forbidden character");
  return text;
}

/**
 * Reads standard base64 in its one right spelling.
 * @param {string} text
 * @param {number} length bytes
 */
export function fromBase64(text, length) {
  const data = Buffer.from(text, "base64");
  must(data.length === length && data.toString("base64") === text, "base64 is malformed");
  return data;
}

/**
 * Splits a text into lines. Each byte stays one character, so that none is lost to decoding.
 * @param {Buffer} data
 */
export function linesOf(data) {
  const lines = data.toString("latin1").split("\n");
  must(lines.pop() === "", "the last line has no end");
  return lines;
}
