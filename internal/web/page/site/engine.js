// The browser's own X25519 and AES, which are several times as fast as the client's.

/** What PKCS #8 puts before an X25519 secret (RFC 8410). */
const pkcs8Head = [0x30, 0x2e, 2, 1, 0, 0x30, 5, 6, 3, 0x2b, 0x65, 0x6e, 4, 0x22, 4, 0x20];

/**
 * Works on every 32 bytes at once, and joins the results.
 * @param {Uint8Array<ArrayBuffer>} blocks
 * @param {number} size of each result
 * @param {(block: Uint8Array<ArrayBuffer>) => Promise<ArrayBuffer>} work
 */
async function each(blocks, size, work) {
  const results = new Uint8Array(blocks.length / 32 * size);
  await Promise.all(Array.from({ length: blocks.length / 32 }, async (_, i) =>
    results.set(new Uint8Array(await work(blocks.subarray(32 * i, 32 * i + 32))), size * i)));
  return results;
}

/** @type {Engine} */
export const engine = {
  async agree(secret, peers) {
    const own = await crypto.subtle.importKey("pkcs8", new Uint8Array([...pkcs8Head, ...secret]), "X25519", false, ["deriveBits"]);
    return await each(peers, 32, async (peer) =>
      crypto.subtle.deriveBits({ name: "X25519", public: await crypto.subtle.importKey("raw", peer, "X25519", false, []) }, own, 256));
  },
  async expand(seeds, size) {
    const [fromZero, zeros] = [{ name: "AES-CTR", counter: new Uint8Array(16), length: 64 }, new Uint8Array(size)];
    return await each(seeds, size, async (seed) =>
      crypto.subtle.encrypt(fromZero, await crypto.subtle.importKey("raw", seed, "AES-CTR", false, ["encrypt"]), zeros));
  },
};
