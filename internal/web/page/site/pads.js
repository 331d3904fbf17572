// A browser's notes cannot be erased: it leaves what was deleted in its logs, and keeps a closed
// tab's. So a note holds a code only under a one-time pad. The pad is an entry of the cache,
// which is a file of its own and is gone once deleted.
//
// Nor are notes safe until seconds after they are written. So one that a vote depends on has a
// copy beside its pad, which is written at once and erased with it. So has the vote's entry in the ledger.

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

/** @typedef {{ copy: { note: string, gathering: number }, entry: import("./ledger.js").Entry }} Copies by the end of their names */

/**
 * Keeps a copy of a note until the wallet's pads are erased, and reports whether that worked.
 * @template {keyof Copies} Kind
 * @param {string} wallet
 * @param {Kind} kind
 * @param {Copies[Kind]} copy
 */
export async function keepCopy(wallet, kind, copy) {
  try {
    await (await caches.open(cacheName)).put(`${root}${wallet}/${Date.now()}-${kind}`, new Response(JSON.stringify(copy)));
    return true;
  } catch {
    return false;
  }
}

/**
 * @template {keyof Copies} Kind
 * @param {Kind} kind
 * @returns {Promise<[wallet: string, Copies[Kind]][]>} the oldest first
 */
export async function copies(kind) {
  try {
    const cache = await caches.open(cacheName);
    const urls = (await cache.keys()).map(({ url }) => url).filter((url) => url.startsWith(root) && url.endsWith(`-${kind}`));
    /** @type {[string, Copies[Kind] | undefined][]} */
    const all = await Promise.all(urls.map(async (url) => [url.slice(root.length).split("/")[0], await (await cache.match(url))?.json().catch(() => {})]));
    return all.flatMap(([wallet, copy]) => copy ? [[wallet, copy]] : []);
  } catch {
    return [];
  }
}

/** @param {(wallet: string, made: number, name: string) => boolean | Promise<boolean>} spent */
async function eraseWhere(spent) {
  try {
    const cache = await caches.open(cacheName);
    for (const request of await cache.keys()) {
      const [wallet, name] = request.url.slice(root.length).split("/");
      if (request.url.startsWith(root) && await spent(wallet, parseInt(name), name)) await cache.delete(request);
    }
  } catch { // the next load sweeps them up
  }
}

/**
 * Makes every note of a wallet's code useless, wherever a copy of it is.
 * @param {string} wallet
 * @param {boolean} listed its vote stays in the ledger
 */
export async function erase(wallet, listed = false) {
  const now = Date.now();
  await eraseWhere((other, made, name) => other === wallet && (made <= now || made > Date.now()) && !(listed && name.endsWith("-entry")));
}

/**
 * Erases the pads that a page left because it ended before its vote.
 * @param {(wallet: string) => Promise<boolean>} needed
 */
export async function sweep(needed) {
  await eraseWhere(async (wallet, made) => Math.abs(Date.now() - made) > graceMs && !await needed(wallet));
}
