// Officials who have been replaced: "Boards" in docs/formats.md.
import { digest, signed } from "./crypto.js";
import { Fault, Missing, must } from "./fault.js";
import { ascending, between } from "./lists.js";
import { readStatement, signedBody } from "./statement.js";
import { decode, hex, u32, u8 } from "./wire.js";

/** @typedef {import("./manifest.js").Manifest} Manifest */
/** @typedef {import("./manifest.js").Office} Office */
/** @typedef {import("./wire.js").Reader} Reader */
/** @typedef {{office: Office, keys: Buffer[], successions: {seat: number, key: string}[]}} Board */

/** A well-signed document whose board is a rival of the logged one, or whose signer had been replaced. */
export class NotSeated extends Fault {}

/** @type {(office: Office) => Board} */
export const firstBoard = (office) => ({ office, keys: [...office.officials], successions: [] });

/** @type {(later: Board, earlier: Board) => boolean} */
export const follows = (later, earlier) => earlier.successions.every(({ seat, key }, i) => later.successions[i]?.seat === seat && later.successions[i].key === key);

/** @type {(r: Reader) => {seat: number, signature: Buffer}[]} */
export const readSeats = (r) => r.list(() => ({ seat: r.u8(), signature: r.take(64) }));

/**
 * Checks one succession, and changes the board by it.
 * @param {Manifest} m
 * @param {Board} board
 * @param {Reader} r
 */
function succeed(m, board, r) {
  const { office, keys, successions } = board;
  const [seat, key, own, backing, backersBoard] = [r.u8(), r.take(32), readSeats(r), readSeats(r), r.bytes()];
  const had = new Set([...office.officials.map(hex), ...successions.map((s) => s.key)]);
  must(seat < keys.length && !had.has(hex(key)), "a succession names no seat, or a key that has had one");

  const parent = office.path[1];
  must(parent || backersBoard.length === 0, "the top office has no parent");
  must(keys.length <= 2 || backersBoard.length === 0, "an office with over two officials has no backers");
  const above = backersBoard.length > 0 ? openBoard(m, parent, backersBoard).keys : (parent?.officials ?? [m.organiser]);
  const backers = keys.length > 2 ? [] : above;
  const message = digest(m.hash, "succession", Buffer.concat([u32(office.index), u8(successions.length), keys[seat], key]));
  /** @type {(signers: Buffer[], list: typeof own) => boolean} */
  const areTrue = (signers, list) => ascending(list.map((s) => s.seat)) && list.every((s) => s.seat < signers.length && signed(signers[s.seat], message, s.signature));
  must(areTrue(keys, own) && areTrue(backers, backing) && backing.every((s) => !had.has(hex(backers[s.seat]))), "a signature of a succession is false");

  const isBacked = own.length === 1 && own[0].seat !== seat && backing.length >= (parent ? 2 : 1) && !backers.some((backer) => backer.equals(key));
  must(own.length >= 2 || isBacked, "too few have signed a succession");
  keys[seat] = key;
  successions.push({ seat, key: hex(key) });
}

/**
 * @param {Manifest} m
 * @param {Office} office
 * @param {Buffer} encoded
 * @returns {Board}
 */
export function openBoard(m, office, encoded) {
  must(m.version >= 5 && encoded.length <= 6000, "the vote cannot have this board");
  const board = firstBoard(office);
  decode(encoded, (r) => {
    r.version();
    must(r.u32() === office.index, "the board is another office's");
    r.list(() => succeed(m, board, r));
  });
  must(between(board.successions.length, 1, 16), "a board has 1 to 16 successions");
  return board;
}

/**
 * Adds the boards that one office shows to those that the manifest is known to have had.
 * @param {Manifest} m
 * @param {Buffer} file
 */
export function learnBoards(m, file) {
  const statements = decode(file, (r) => {
    r.version();
    return r.list(readStatement);
  });
  must(statements.every(({ office }, i) => i === 0 || statements[i - 1].office < office), "an office's board is repeated or out of order");
  for (const statement of statements) {
    const office = m.offices[statement.office];
    must(office, "a board is of no office");
    const [board, known] = [openBoard(m, office, signedBody(m, office, "board", statement)), m.boards.get(office) ?? firstBoard(office)];
    must(follows(board, known) || follows(known, board), `${office.id} signed two rival replacements of its officials`);
    if (follows(board, known)) m.boards.set(office, board);
  }
}

/**
 * Gives the keys of the board that a document carries, if its office has logged that.
 * @param {Manifest} m
 * @param {Office} office
 * @param {string} text in base64
 */
export function seatedKeys(m, office, text) {
  const encoded = Buffer.from(text, "base64");
  must(encoded.toString("base64") === text, "base64 is malformed");
  const [board, logged] = [openBoard(m, office, encoded), m.boards.get(office) ?? firstBoard(office)];
  if (follows(logged, board)) return board.keys;
  if (!follows(board, logged)) throw new NotSeated(`it is signed by an official whom ${office.id} has never seated`);
  throw new Missing(`it is signed by a new official of ${office.id}, and no office shows that replacement`);
}
