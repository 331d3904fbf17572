// The texts that replicas and officials sign: docs/formats.md.
import { seatedKeys } from "./board.js";
import { digest, signed } from "./crypto.js";
import { must } from "./fault.js";
import { ascending } from "./lists.js";
import { checkSignedInTime, checkStamped, decodeStamp } from "./stamp.js";
import { fromBase64, hex, linesOf, plainText } from "./wire.js";

/** @typedef {import("./manifest.js").Manifest} Manifest */
/** @typedef {import("./manifest.js").Office} Office */

// No rule lets a number reach 16 digits, so each is exact as a double.
export const number = "(?:0|[1-9]\\d{0,14})";
export const hash = "[0-9a-f]{64}";

/** Reads a text line by line, each against a pattern. */
export class Lines {
  next = 0;

  /** @param {Buffer} text */
  constructor(text) {
    this.lines = linesOf(text);
  }

  more() {
    return this.next < this.lines.length;
  }

  peek() {
    return this.lines[this.next] ?? "";
  }

  /**
   * @param {string} pattern
   * @param {string} what the line should be
   */
  take(pattern, what) {
    const match = new RegExp(`^${pattern}$`, "s").exec(this.lines[this.next++] ?? "");
    must(match, `line ${this.next} is not ${what}`);
    return match;
  }

  /** @param {string} key It gives the time that follows the key, and its spelling. */
  takeTime(key) {
    const text = this.take(`${key} (\\d{4}-\\d\\d-\\d\\dT\\d\\d:\\d\\d:\\d\\dZ)`, "a time")[1];
    const time = new Date(text);
    must(time.toJSON() === text.replace("Z", ".000Z"), "the time does not exist");
    return { text, time: Number(time) };
  }

  /**
   * The lines that a text starts with. No id holds a character that is special in a pattern.
   * @param {string} kind with its version
   * @param {Manifest} m
   * @param {string[]} more
   */
  takeHead(kind, m, ...more) {
    for (const line of [`referendum ${kind}`, `manifest ${hex(m.hash)}`, ...more]) this.take(line, `"${line}"`);
  }
}

/** A declaration or an order: a body, and then the signatures of two or more officials. */
export class Document extends Lines {
  /**
   * @param {Buffer} text
   * @param {Office} taker The office that it was handed to.
   */
  constructor(text, taker, largest = 14 << 10) {
    must(text.length <= largest, "the text is too large");
    super(text);
    this.taker = taker;
  }

  takeReason() {
    return plainText(Buffer.from(this.take("reason (.+)", "a reason")[1], "latin1"), 1000);
  }

  /**
   * Checks the remaining lines, and gives the body.
   * @param {Manifest} m
   * @param {string} purpose
   * @param {Office | Pick<Office, "officials">} signers The second is a desk.
   */
  takeSignatures(m, purpose, signers, enough = 2) {
    const body = Buffer.from(`${this.lines.slice(0, this.next).join("\n")}\n`, "latin1");
    const message = digest(m.hash, purpose, body);
    const hasStamp = m.version >= 6 && "index" in signers && this.more() && this.lines.at(-1)?.startsWith("stamp ");
    const stamp = hasStamp ? decodeStamp(String(this.lines.pop()).slice("stamp ".length)) : undefined;
    const unstamped = Buffer.from(`${this.lines.join("\n")}\n`, "latin1");
    const hasBoard = "index" in signers && this.more() && this.lines.at(-1)?.startsWith("board ");
    const keys = hasBoard ? seatedKeys(m, signers, String(this.lines.pop()).slice("board ".length)) : signers.officials;
    const officials = [];
    while (this.more()) {
      const [, official, signature] = this.take(`signature (${number}) (.+)`, "a signature");
      const key = keys[Number(official)];
      must(key && signed(key, message, fromBase64(signature, 64)), `the signature of official ${official} is false`);
      officials.push(Number(official));
    }
    must(officials.length >= enough && ascending(officials), "it lacks two officials' signatures in ascending order");
    if ("index" in signers) {
      const signedBy = officials.map((seat) => keys[seat]);
      const taken = { taker: this.taker, signers, signedBy, unstamped, stamp };
      checkSignedInTime(m, taken);
      if (purpose === "failure") checkStamped(m, taken); // no signed root covers a declaration's stamp
    }
    return body;
  }
}
