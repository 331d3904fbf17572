// Wallets live in IndexedDB, which unlike localStorage says when a write has
// reached the disk. Small notes that nothing depends on live in the latter.

const table = "wallets";

/** @returns {Promise<IDBDatabase>} */
function openDatabase() {
  return new Promise((resolve, reject) => {
    const request = indexedDB.open("referendum", 1);
    request.onupgradeneeded = () => request.result.createObjectStore(table);
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}

/** @type {Promise<IDBDatabase> | undefined} */
let database;
/** @type {Promise<unknown>} */
let last = Promise.resolve();

/**
 * A browser may close the database at any time, as iOS does in the background, so
 * what fails is tried once more on a new connection. Each transaction waits for the one
 * before, so that a second try cannot overtake a later write.
 * @template T
 * @param {IDBTransactionMode} mode
 * @param {(store: IDBObjectStore) => IDBRequest<T>} act
 * @param {IDBTransactionDurability} durability
 * @returns {Promise<T>}
 */
async function transact(mode, act, durability = "strict") {
  const once = async () => {
    const transaction = (await (database ??= openDatabase())).transaction(table, mode, { durability });
    const request = act(transaction.objectStore(table));
    await new Promise((resolve, reject) => {
      transaction.oncomplete = resolve;
      transaction.onabort = () => reject(transaction.error);
    });
    return request.result;
  };
  const result = last.then(once).catch(() => {
    database = undefined;
    return once();
  });
  last = result.catch(() => {});
  return await result;
}

/** @type {Map<string, { over: string, value: Uint8Array }>} news that could not be stored, and what the disk had then */
const unkept = new Map();

/** @param {string} name */
function stored(name) {
  return transact("readonly", (store) => store.get(name));
}

/** @type {Shelf} */
export const shelf = {
  async get(name) {
    const [value, news] = [await stored(name), unkept.get(name)];
    return news && news.over === String(value) ? news.value : value;
  },
  put: async (name, value) => void (await transact("readwrite", (store) => store.put(value, name))),
};

/**
 * Returns a shelf for news of a wallet that cannot be stored. This tab reads that in place of the stored
 * wallet, until any tab writes one. No ballot may leave on the strength of it.
 * @param {string} wallet
 * @returns {Promise<Shelf>}
 */
export async function shelfForNews(wallet) {
  const over = String(await stored(wallet));
  return { get: shelf.get, put: async (name, value) => void unkept.set(name, { over, value }) };
}

/**
 * Makes this tab the holder of a wallet, and returns a shelf that writes only until
 * another tab does the same. So a tab that the browser had frozen cannot wake up
 * and write over its successor's wallet, or send ballots that were withdrawn.
 * @param {string} wallet
 * @param {() => void} onLoss is called when a write finds another holder
 * @returns {Promise<Shelf>}
 */
export async function hold(wallet, onLoss) {
  const holder = `${wallet} holder`;
  const thisTab = crypto.randomUUID();
  await transact("readwrite", (store) => store.put(thisTab, holder), "relaxed").catch((error) => { // no tab outlives a crash
    throw { key: "storage", detail: String(error) };
  });
  return {
    get: shelf.get,
    async put(name, value) {
      const present = await transact("readwrite", (store) => {
        const request = store.get(holder);
        request.onsuccess = () => {
          if (request.result === undefined) store.put(thisTab, holder); // the browser has cleared the site's data
          if ((request.result ?? thisTab) === thisTab) store.put(value, name);
        };
        return request;
      });
      if ((present ?? thisTab) === thisTab) return;
      onLoss();
      throw new Error("another tab holds the wallet");
    },
  };
}

/** @returns {Shelf} for a dry run */
export function scratchShelf() {
  const kept = new Map();
  return { get: async (name) => kept.get(name), put: async (name, value) => void kept.set(name, value) };
}

/** @typedef {"local" | "session"} Scope the whole browser, or this tab */

/**
 * Site data may be blocked or full. The voter is told that once a wallet needs it.
 * @template T
 * @param {Scope} scope
 * @param {(storage: Storage) => T} use
 */
function withStorage(scope, use) {
  try {
    return use(scope === "local" ? localStorage : sessionStorage);
  } catch {
    return undefined;
  }
}

/**
 * Keeps a note, or deletes it, and reports whether that worked.
 * @param {Scope} scope
 * @param {string} name
 * @param {string | undefined} value
 */
export function remember(scope, name, value) {
  return withStorage(scope, (storage) => (value === undefined ? storage.removeItem(name) : storage.setItem(name, value), true)) ?? false;
}

/**
 * @param {Scope} scope
 * @param {string} name
 */
export function recall(scope, name) {
  return withStorage(scope, (storage) => storage.getItem(name)) ?? "";
}

/**
 * Returns the notes whose names begin with a prefix, by the rest of their names.
 * @param {Scope} scope
 * @param {string} prefix
 * @returns {[string, string][]}
 */
export function remembered(scope, prefix) {
  return (withStorage(scope, Object.entries) ?? []).filter(([name]) => name.startsWith(prefix)).map(([name, value]) => [name.slice(prefix.length), value]);
}
