// Wallets live in IndexedDB, which unlike localStorage says when a write has
// reached the disk.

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

/**
 * @template T
 * @param {IDBTransactionMode} mode
 * @param {(store: IDBObjectStore) => IDBRequest<T>} act
 * @returns {Promise<T>}
 */
async function transact(mode, act) {
  database ??= openDatabase();
  const transaction = (await database).transaction(table, mode, { durability: "strict" });
  const request = act(transaction.objectStore(table));
  return new Promise((resolve, reject) => {
    transaction.oncomplete = () => resolve(request.result);
    transaction.onabort = () => reject(transaction.error);
  });
}

/** @type {Shelf} */
export const shelf = {
  get: (name) => transact("readonly", (store) => store.get(name)),
  put: async (name, value) => void (await transact("readwrite", (store) => store.put(value, name))),
};

/**
 * Runs work unless another tab is using the wallet. Closing a tab frees it.
 * @template T
 * @param {string} wallet
 * @param {() => Promise<T>} work
 * @returns {Promise<T>}
 */
export async function withWallet(wallet, work) {
  return await navigator.locks.request(wallet, { ifAvailable: true }, (lock) =>
    lock ? work() : Promise.reject({ key: "otherTab", detail: "" }));
}
