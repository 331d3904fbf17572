// The two parts of an office's key, and their shares of a sum: "Encryption" in docs/formats.md.
import { digest } from "./crypto.js";
import { must } from "./fault.js";
import { challenge, combine, G, pointBytes, readNumber, readPoint } from "./group.js";
import { times } from "./lists.js";
import { u32, u8 } from "./wire.js";

/** @typedef {import("./group.js").Point} Point */
/** @typedef {import("./wire.js").Reader} Reader */
/** @typedef {{context: Buffer, side: number, points: Point[]}} Part */
/** @typedef {{id: Buffer, points: Point[]}} Key */
/** @typedef {Point[]} Sum R, and then one point for each choice. */

const owners = ["the office's", "the holders'"];

/**
 * @param {{hash: Buffer}} m
 * @param {{index: number}} office
 * @param {{index: number}} referendum
 */
export const scopeOf = (m, office, referendum) => digest(m.hash, "key scope", u32(office.index), u32(referendum.index));

/** @type {(scope: Buffer, side: number, choices: number) => Buffer} */
export const contextOf = (scope, side, choices) => digest(scope, "key part", u8(side), u8(choices));

/** @param {Part} part */
export const partSubject = ({ context, points }) => digest(context, "key possession", ...points.map(pointBytes));

/** @type {(part: Part, closing: Buffer, sum: Sum, share: Point[]) => Buffer} */
export const shareSubject = ({ context, points }, closing, sum, share) =>
  digest(context, "key share", closing, ...[...points, ...sum, ...share].map(pointBytes));

/**
 * Reads a proof that for each choice one secret leads from every base to that base's image.
 * @param {Reader} r
 * @param {Buffer} subject
 * @param {{base: Point, images: Point[]}[]} claims
 */
function proves(r, subject, claims) {
  const e = readNumber(r);
  const answers = claims[0].images.map(() => readNumber(r));
  const points = answers.flatMap((z, j) => claims.map(({ base, images }) => combine([[z, base], [-e, images[j]]])));
  return e === challenge(subject, "key challenge", ...points.map(pointBytes));
}

/**
 * @param {Reader} r
 * @param {Buffer} scope
 * @param {number} side 0 for the office, and 1 for its holders.
 * @param {number} choices
 * @returns {Part}
 */
export function readPart(r, scope, side, choices) {
  const part = { context: contextOf(scope, side, choices), side, points: times(choices, () => readPoint(r)) };
  must(proves(r, partSubject(part), [{ base: G, images: part.points }]), `${owners[side]} part of the key is false`);
  return part;
}

/** @type {(scope: Buffer, parts: Part[]) => Key} */
export const keyOf = (scope, [own, held]) => ({
  id: digest(scope, "key", ...[...own.points, ...held.points].map(pointBytes)),
  points: own.points.map((point, j) => point.add(held.points[j])),
});

/**
 * @param {Reader} r
 * @param {Part} part
 * @param {Buffer} closing Its hash.
 * @param {Sum} sum
 */
export function readShare(r, part, closing, sum) {
  const share = part.points.map(() => readPoint(r));
  const claims = [{ base: G, images: part.points }, { base: sum[0], images: share }];
  must(proves(r, shareSubject(part, closing, sum, share), claims), `${owners[part.side]} share is false`);
  return share;
}

/**
 * @param {Sum} sum
 * @param {Point[][]} shares
 * @param {number[]} counts
 */
export const decrypts = (sum, [own, held], counts) =>
  counts.every((count, j) => sum[1 + j].subtract(own[j]).subtract(held[j]).equals(combine([[BigInt(count), G]])));
