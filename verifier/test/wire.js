// Writes what src/wire.js reads.
import { u32 } from "../src/wire.js";

/** @param {(Buffer | string)[]} parts */
export const cat = (...parts) => Buffer.concat(parts.map((part) => Buffer.from(part)));

/** @param {Buffer | string} data */
export const bytes = (data) => cat(u32(Buffer.byteLength(data)), data);

/** @param {Buffer[]} items */
export const list = (items) => cat(u32(items.length), ...items);

/** @param {number} n */
export const u64 = (n) => cat(u32(0), u32(n));
