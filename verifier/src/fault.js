// What can be wrong with an archive. Any other exception is a bug in the verifier.

/** Data that breaks a rule. */
export class Fault extends Error {
  /** @type {number | undefined} The entry of the sealed log, from 0. */
  entry;
}

/** A file that the archive lacks. That says nothing against the totals. */
export class Missing extends Fault {}

/**
 * @param {unknown} condition
 * @param {string} otherwise
 * @returns {asserts condition}
 */
export function must(condition, otherwise) {
  if (!condition) throw new Fault(otherwise);
}

/**
 * Runs a check, and puts its subject before the text of any fault.
 * @template T
 * @param {string} subject
 * @param {() => T} check
 */
export function about(subject, check) {
  try {
    return check();
  } catch (error) {
    if (error instanceof Fault) error.message = `${subject}: ${error.message}`;
    throw error;
  }
}

/**
 * Runs a check, and names the entry in any fault that names none.
 * @param {number} entry
 * @param {() => void} check
 */
export function atEntry(entry, check) {
  try {
    check();
  } catch (error) {
    if (error instanceof Fault) error.entry ??= entry;
    throw error;
  }
}

/**
 * Whether a claim is true, with no fault on the way.
 * @param {() => unknown} claim
 */
export function holds(claim) {
  try {
    return Boolean(claim());
  } catch (error) {
    if (error instanceof Fault) return false;
    throw error;
  }
}
