// Encrypted ballots, their proofs and their sum: "Ballot" in docs/formats.md.
import { digest, sha256 } from "./crypto.js";
import { about, atEntry, must } from "./fault.js";
import { num } from "./field.js";
import { challenge, combine, derivePoint, G, numberOf, Point, randomWeight, readNumber, readPoint } from "./group.js";
import { times } from "./lists.js";
import { decode, hex, u32 } from "./wire.js";

/** @typedef {import("./group.js").Term} Term */
/** @typedef {import("./key.js").Key} Key */
/** @typedef {import("./wire.js").Reader} Reader */

/** So many proofs are checked in one equation. */
const atOnce = 512;

/** E₀ and on, for up to 33 choices. */
export const generators = times(1 + 2 * 33, (i) => derivePoint(`referendum/1 generator ballot ${i}`));

/**
 * @param {{hash: Buffer}} m
 * @param {{index: number}} office
 * @param {number} referendum
 * @param {Buffer} token
 */
export const tagOf = (m, office, referendum, token) => num(digest(m.hash, "tag", u32(office.index), u32(referendum), token));

/**
 * Reads a ballot from its token on. It is true if the terms of each equation add up to nothing.
 * @param {Reader} r
 * @param {Key} key
 * @returns {{points: import("./key.js").Sum, equations: Term[][]}}
 */
export function readEncrypted(r, key) {
  const readPoints = (/** @type {number} */ count) => {
    const start = r.offset;
    return { points: times(count, () => readPoint(r)), bytes: r.since(start) };
  };
  const [sealed, proof] = [readPoints(1 + key.points.length), readPoints(4)];
  const [[R, ...C], [T, A, B, U]] = [sealed.points, proof.points];
  const [z, ...later] = C.map(() => readNumber(r));
  const W = digest(key.id, "ballot weight", sealed.bytes);
  const [w, e] = [numberOf(W), challenge(W, "ballot challenge", proof.bytes)];
  const f = [later.reduce((rest, fj) => rest - fj, e), ...later];
  /** @type {Term[][]} */
  const equations = [
    [[1n, A], [e, R], [-z, G]],
    [[1n, B]],
    [[1n, U], [e, T], [-z, generators[0]]],
  ];
  for (let j = 0, power = 1n; j < C.length; j++, power = Point.Fn.mul(power, w)) {
    equations[1].push([e * power, C[j]], [-z * power, key.points[j]], [-power * f[j], G]);
    equations[2].push([-f[j], generators[2 * j + 1]], [-f[j] * (e - f[j]), generators[2 * j + 2]]);
  }
  return { points: sealed.points, equations };
}

/** @param {Term[][]} equations Each gets a random weight, so that one sum decides them all. */
export function allHold(equations) {
  const weighted = equations.flatMap((terms) => {
    const weight = randomWeight();
    return terms.map(([n, point]) => /** @type {Term} */ ([n * weight, point]));
  });
  return combine(weighted).is0();
}

/**
 * What no two ballots of a log may share. That is the token, but from manifest 7 on a lodged ballot's ciphertext.
 * @param {import("./manifest.js").Manifest} m
 * @param {Buffer} encrypted
 * @param {boolean} lodged
 */
function markOf(m, encrypted, lodged) {
  const ciphertext = encrypted.subarray(0, (encrypted.length - 3 * 32) / 2);
  return hex((lodged && m.version >= 7 ? sha256(ciphertext) : encrypted).subarray(0, 16));
}

/** The encrypted ballots of one log. Their counts are those of the opening, if they add up to its sum. */
export class EncryptedBallots {
  /** @type {Map<string, string>} By the first 16 bytes of each, the batch under which it counts. */
  tokens = new Map();
  /** @type {{entry: number, equations: Term[][]}[]} */
  unproven = [];

  /**
   * @param {import("./manifest.js").Manifest} m
   * @param {import("./manifest.js").Referendum} referendum
   * @param {import("./manifest.js").Office} office
   * @param {import("./opening.js").Opening | undefined} opening
   */
  constructor(m, referendum, office, opening) {
    this.m = m;
    this.referendum = referendum;
    this.office = office;
    this.opening = opening;
    this.sum = opening?.closing.sum.map(() => Point.ZERO) ?? [];
  }

  /**
   * @param {Reader} r It has read the entry's version and kind.
   * @param {number} entry
   * @returns {import("./log.js").Cast}
   */
  read(r, entry) {
    const [run, referendum, choices] = [r.take(32), r.u32(), r.u8()];
    must(choices === this.referendum.options.length + 1, "the ballot has not the referendum's choices");
    const encrypted = r.take(32 * (2 * choices + 5));
    const token = encrypted.subarray(0, 32);
    const count = (proven = false) => this.count(entry, run, encrypted, proven);
    const ranked = this.m.version >= 7 && run.subarray(0, 24).every((byte) => byte === 0xff) ? encrypted : token; // lodged ones may share a token
    return { run, referendum, encrypted, tag: tagOf(this.m, this.office, referendum, token), rank: BigInt(`0x${hex(ranked)}`), count };
  }

  /**
   * @param {number} entry
   * @param {Buffer} run
   * @param {Buffer} encrypted
   * @param {boolean} proven Its proof was checked with the transcript of a mixed batch.
   */
  count(entry, run, encrypted, proven) {
    const { opening, tokens } = this;
    must(opening, "the log has a ballot, and the seal names no closing");
    const mark = markOf(this.m, encrypted, proven);
    must(!tokens.has(mark), "the token is counted twice");
    tokens.set(mark, hex(run));
    const { points, equations } = about("the ballot's proof is false", () => decode(encrypted, (r) => readEncrypted(r, opening.key)));
    this.sum = this.sum.map((point, i) => point.add(points[i]));
    if (!proven) this.unproven.push({ entry, equations });
    if (this.unproven.length === atOnce) this.prove();
  }

  /** @param {Buffer} encrypted A lodged ballot. This gives the batch under which it or its like counts, if any. */
  runOf(encrypted) {
    return this.tokens.get(markOf(this.m, encrypted, true));
  }

  /** Checks the proofs that are still due, and names the first false one. */
  prove() {
    const due = this.unproven.splice(0);
    if (allHold(due.flatMap(({ equations }) => equations))) return;
    for (const { entry, equations } of due) atEntry(entry, () => must(allHold(equations), "the ballot's proof is false"));
  }

  counts() {
    if (!this.opening) return times(this.referendum.options.length + 1, () => 0);
    const { sum, ballots } = this.opening.closing;
    const same = ballots === this.tokens.size && sum.every((point, i) => point.equals(this.sum[i]));
    must(same, `the closing's sum is false: it is not that of the log's ${this.tokens.size} ballots`);
    return this.opening.counts;
  }
}
