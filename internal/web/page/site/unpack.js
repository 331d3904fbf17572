// Restores a client that generate/pack.go has rearranged, byte for byte. That file describes the format.

const firstMark = 0xb1;
const [returnAddress, jumpTarget, callee, switchTargets, jumpDepth, blocks, literal, kinds] = [0, 1, 3, 4, 5, 6, 9, 10];

/**
 * @param {Uint8Array} packed
 * @returns {Uint8Array<ArrayBuffer>} WebAssembly
 */
export function unpack(packed) {
  const next = new Uint32Array(kinds + 1); // the place in each list, and in the sizes before them
  const last = new Int32Array(kinds);

  /** @param {number} list */
  function read(list) {
    let number = 0;
    for (let shift = 0, byte = 0x80; byte >= 0x80; shift += 7) {
      byte = packed[next[list]++];
      number |= (byte & 0x7f) << shift;
    }
    return (number >>> 1) ^ -(number & 1);
  }

  const module = new Uint8Array(read(kinds));
  const sizes = Array.from({ length: kinds }, () => read(kinds));
  let from = next[kinds], to = 0;
  for (const [list, size] of sizes.entries()) {
    next[list] = from;
    from += size;
  }

  while (from < packed.length) {
    const byte = packed[from++], kind = byte - firstMark;
    if (kind < 0 || kind >= kinds) {
      module[to++] = byte;
    } else if (kind === literal) {
      module[to++] = packed[from++];
    } else if (kind === blocks) {
      for (let left = read(kind); left > 0; left--) {
        module[to++] = 0x02;
        module[to++] = 0x40;
      }
    } else if (kind === switchTargets) {
      const count = read(kind);
      to = write(module, to, count, false);
      for (let i = 0, target = 0; i <= count; i++) {
        target += read(kind);
        to = write(module, to, target, false);
      }
    } else {
      const relative = kind === returnAddress || kind === jumpTarget || kind === jumpDepth;
      last[kind] = read(kind) + (relative ? last[kind] : 0);
      to = write(module, to, last[kind], kind <= callee);
    }
  }
  if (to !== module.length) throw new Error("the client is damaged");
  return module;
}

/**
 * Writes a number that is not negative in LEB128, and returns the place after it.
 * @param {Uint8Array} module
 * @param {number} to
 * @param {number} number
 * @param {boolean} signed so that its last byte must leave room for the sign
 */
function write(module, to, number, signed) {
  for (; number >= (signed ? 0x40 : 0x80); number >>>= 7) module[to++] = number | 0x80;
  module[to] = number;
  return to + 1;
}
