// A plain ballot and its signature: "Plain ballot" in record/STORED.md.
import { digest, signed } from "./crypto.js";
import { must } from "./fault.js";
import { tagOf } from "./field.js";
import { times } from "./lists.js";
import { u32, u8 } from "./wire.js";

/** A menu has a secret for each of so many options. */
const menuSize = 8;
const nodeSize = 16;

/** @typedef {ReturnType<typeof readBallot>} Ballot */

/** @param {import("./wire.js").Reader} r It has read the entry's version and kind. */
export function readBallot(r) {
  const [run, referendum, token, choice] = [r.take(32), r.u32(), r.take(32), r.u8()];
  return { run, referendum, token, choice, unsigned: r.since(0), signature: r.take(64) };
}

/**
 * Since version 3, the choice after the last option means "no answer".
 * @param {{version: number}} m
 * @param {number} options
 */
export const choicesOf = (m, options) => options + (m.version >= 3 ? 1 : 0);

/**
 * The manifest alone says what kind of key a token is. A ballot does not show it.
 * @param {{version: number, hash: Buffer}} m
 * @param {number} options How many the ballot's referendum has.
 * @param {Ballot} ballot
 */
export function signedByToken(m, options, { run, referendum, token, choice, unsigned, signature }) {
  const choices = choicesOf(m, options);
  if (choice >= choices) return false;
  if (m.version === 1 || choices > menuSize) return signed(token, digest(m.hash, "ballot", unsigned), signature);

  const scope = digest(m.hash, "token", run, u32(referendum));
  let [beneath, ...path] = times(4, (i) => signature.subarray(nodeSize * i, nodeSize * (i + 1)));
  for (const [height, sibling] of path.entries()) {
    const n = (menuSize + choice) >> height;
    const node = digest(scope, "option node", u8(n), beneath).subarray(0, nodeSize);
    beneath = Buffer.concat(n % 2 === 0 ? [node, sibling] : [sibling, node]);
  }
  return digest(scope, "option root", beneath).equals(token);
}

/** The plain ballots of one log, which are counted one by one. */
export class PlainBallots {
  /**
   * @param {import("./manifest.js").Manifest} m
   * @param {import("./manifest.js").Referendum} referendum
   */
  constructor(m, referendum) {
    this.m = m;
    this.options = referendum.options.length;
    this.tally = times(this.options + 1, () => 0);
  }

  /**
   * @param {import("./wire.js").Reader} r It has read the entry's version and kind.
   * @returns {import("./log.js").Cast}
   */
  read(r) {
    const ballot = readBallot(r);
    must(ballot.choice < choicesOf(this.m, this.options), "the choice is no option");
    const tag = tagOf(ballot.run, ballot.referendum, ballot.token);
    const count = () => {
      must(signedByToken(this.m, this.options, ballot), "the ballot's signature is false");
      this.tally[ballot.choice]++;
    };
    return { ...ballot, tag, rank: tag, count };
  }

  /** Each signature was checked as it came. */
  prove() {}

  counts() {
    return this.tally;
  }
}
