// Small questions about lists.

/**
 * @template T
 * @param {number} count
 * @param {(index: number) => T} make
 */
export const times = (count, make) => Array.from({ length: count }, (_, index) => make(index));

/** @param {number[]} numbers */
export const sum = (numbers) => numbers.reduce((a, b) => a + b, 0);

/** @param {number[]} numbers */
export const ascending = (numbers) => numbers.every((n, i) => i === 0 || numbers[i - 1] < n);

/** @param {(string | number | Buffer)[]} items */
export const distinct = (items) =>
  new Set(items.map((item) => (Buffer.isBuffer(item) ? item.toString("hex") : item))).size === items.length;

/**
 * @param {number} n
 * @param {number} least
 * @param {number} most
 */
export const between = (n, least, most) => least <= n && n <= most;
