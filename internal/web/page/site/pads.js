// A browser's notes cannot be erased: it leaves what was deleted in its logs, and keeps a closed
// tab's. So a note holds a code only under a one-time pad. The pad is an entry of the cache,
// which is a file of its own and is gone once deleted.
//
// Nor are notes safe until seconds after they are written. So a vote's entry in the ledger has a
// copy beside its pad, which is written at once and erased with it.

import settings from "./settings.js";

const cacheName = "pads";
const marker = "padded ";
/** A pad is written before the note that needs it. */
const graceMs = 5000;

const root = new URL(`pad/${settings.vote}/`, location.origin).href;

/**
 * @param {Uint8Array} bytes
 * @param {Uint8Array} pad
 */
function mask(bytes, pad) {
  return bytes.map((byte, i) => byte ^ pad[i]);
}

/**
 * Returns a note from which uncover gives the code until the wallet's pads are erased, or "" if the browser keeps none.
 * @param {string} wallet
 * @param {string} code
 */
export async function cover(wallet, code) {
  try {
    const bytes = new TextEncoder().encode(code);
    const [name, pad] = [`${Date.now()}-${crypto.randomUUID()}`, crypto.getRandomValues(new Uint8Array(bytes.length))];
    await (await caches.open(cacheName)).put(`${root}${wallet}/${name}`, new Response(pad));
    return marker + JSON.stringify({ name, bytes: [...mask(bytes, pad)] });
  } catch {
    return "";
  }
}

/**
 * Returns the code in a note, or "" if its pad is gone. Release 0.7.0 kept codes as they are.
 * @param {string} wallet
 * @param {string} note
 */
export async function uncover(wallet, note) {
  if (!note.startsWith(marker)) return note;
  const { name, bytes } = JSON.parse(note.slice(marker.length));
  const pad = await caches.match(`${root}${wallet}/${name}`, { cacheName });
  return pad ? new TextDecoder().decode(mask(Uint8Array.from(bytes), new Uint8Array(await pad.arrayBuffer()))) : "";
}

/** @typedef {import("./ledger.js").Entry} Entry */

/**
 * Keeps a copy of a vote's entry until the wallet's pads are erased, if the browser has room.
 * @param {string} wallet
 * @param {Entry} entry
 */
export async function keepCopy(wallet, entry) {
  try {
    await (await caches.open(cacheName)).put(`${root}${wallet}/${Date.now()}-entry`, new Response(JSON.stringify(entry)));
  } catch { // the ledger has the entry, too
  }
}

/** @returns {Promise<[wallet: string, Entry][]>} the oldest first */
export async function copies() {
  try {
    const cache = await caches.open(cacheName);
    const urls = (await cache.keys()).map(({ url }) => url).filter((url) => url.startsWith(root) && url.endsWith("-entry"));
    /** @type {[string, Entry | undefined][]} */
    const all = await Promise.all(urls.map(async (url) => [url.slice(root.length).split("/")[0], await (await cache.match(url))?.json().catch(() => {})]));
    return all.flatMap(([wallet, copy]) => copy ? [[wallet, copy]] : []);
  } catch {
    return [];
  }
}

/** @param {(wallet: string, made: number) => boolean | Promise<boolean>} spent */
async function eraseWhere(spent) {
  try {
    const cache = await caches.open(cacheName);
    for (const request of await cache.keys()) {
      const [wallet, name] = request.url.slice(root.length).split("/");
      if (request.url.startsWith(root) && await spent(wallet, parseInt(name))) await cache.delete(request);
    }
  } catch { // the next load sweeps them up
  }
}

/**
 * Makes every note of a wallet's code useless, wherever a copy of it is.
 * @param {string} wallet
 */
export async function erase(wallet) {
  const now = Date.now();
  await eraseWhere((other, made) => other === wallet && (made <= now || made > Date.now()));
}

/**
 * Erases the pads that a page left because it ended before its vote.
 * @param {(wallet: string) => Promise<boolean>} needed
 */
export async function sweep(needed) {
  await eraseWhere(async (wallet, made) => Math.abs(Date.now() - made) > graceMs && !await needed(wallet));
}
