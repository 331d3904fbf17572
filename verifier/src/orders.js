// What officials change during a vote: "Orders" in docs/formats.md.
import { mayVote, sectionAt } from "./classes.js";
import { sha256 } from "./crypto.js";
import { must } from "./fault.js";
import { between } from "./lists.js";
import { lanesOf } from "./manifest.js";
import { readStatement, signedBody } from "./statement.js";
import { Document, hash, number } from "./text.js";
import { decode, hex } from "./wire.js";

/** @typedef {import("./manifest.js").Manifest} Manifest */
/** @typedef {import("./manifest.js").Office} Office */
/** @typedef {import("./manifest.js").Referendum} Referendum */
/** @typedef {Record<"reinstated" | "newcomers" | "moved_in" | "moved_out", number>} RollChanges */
/** @typedef {{paper: number} & RollChanges} Amended */
/**
 * @typedef {object} Changes All but the last, and extensions of the paper polls, are from before the close.
 * @property {Record<string, number>} cancelled
 * @property {{closes: string, reason: string, paper?: boolean}[]} extensions
 * @property {string} [withdrawn]
 * @property {number} [cards]
 * @property {RollChanges} [roll]
 * @property {Amended} [late]
 * @property {Record<string, number>} [late_cancelled] By each cause but paper and a move.
 */
/** @typedef {{left: Map<string, Office>, arrived: {from: Office, credential: string, late: boolean}[], unasked?: (credential: string) => boolean}} Moves */

const week = 7 * 24 * 3600 * 1000;
const [mostReinstatements, mostWithdrawn, mostDesks, mostCards] = [8, 256, 4096, 256];

/** @type {RollChanges} */
export const noRollChanges = { reinstated: 0, newcomers: 0, moved_in: 0, moved_out: 0 };

/** @param {Office} office */
export const signersOf = (office) => (office.officials.length >= 2 ? office : office.path[1]);

/**
 * Tells the letters of other classes and places, of which a referendum's record has no cancellation.
 * @type {(roll: import("./roll.js").Roll, referendum: Referendum, office: Office) => (credential: string) => boolean}
 */
const unaskedOn = (roll, referendum, office) => (credential) => {
  const index = roll.get(credential);
  return index !== undefined && !mayVote(referendum, office, index);
};

/** @param {string | undefined} cause */
const canBeUndone = (cause) => cause === "died" || cause === "other";

/** The orders of one referendum at one office, carried out one after another. One that is refused changes nothing. */
export class Orders {
  /** @type {Map<number, string>} By roll index, "good" or the cause with which the latest order cancelled a credential. */
  amended = new Map();
  /** @type {Map<number, number>} How often, by roll index. */
  reinstated = new Map();
  /** @type {Map<string, boolean>} By key, whether a desk is still delegated. */
  desks = new Map();
  /** @type {Set<string>} The former credentials of those who were admitted. */
  formers = new Set();
  /** @type {Changes} */
  changes = { cancelled: {}, extensions: [] };
  /** @type {Moves} */
  moves = { left: new Map(), arrived: [] };
  closed = false;

  /**
   * @param {Manifest} m
   * @param {Referendum} referendum
   * @param {Office} office
   * @param {import("./roll.js").Roll} roll
   * @param {Set<number>} voters The roll indexes that have had a token.
   */
  constructor(m, referendum, office, roll, voters) {
    this.m = m;
    this.referendum = referendum;
    this.office = office;
    this.roll = roll;
    this.voters = voters;
    this.closes = referendum.closes;
    this.paperCloses = referendum.paperCloses;
    if (office.sections.some(({ referenda }) => !referenda.includes(referendum))) this.moves.unasked = unaskedOn(roll, referendum, office);
  }

  /** @param {number | undefined} index on the roll */
  entitled(index) {
    if (index === undefined) return false;
    if (this.amended.has(index)) return this.amended.get(index) === "good";
    if (this.isTestCode(index)) return this.referendum.isTest;
    return index < this.office.electorate && mayVote(this.referendum, this.office, index) && !this.roll.onPaper(index);
  }

  /** It goes through the whole roll. */
  countEntitled() {
    const { electorate, reserve, testCodes } = this.office;
    let count = 0;
    for (let index = 0; index < electorate + reserve + testCodes; index++) count += Number(this.entitled(index));
    return count;
  }

  /** @param {number} index on the roll */
  isTestCode(index) {
    return index >= this.office.electorate + this.office.reserve;
  }

  /** @param {Office | undefined} office It has another town if it is another that takes votes, or if this box is shared. */
  isOtherTown(office) {
    return office?.roll !== undefined && (office !== this.office || office.places.length > 0);
  }

  close() {
    this.closed = true;
  }

  /** @param {Buffer} text */
  add(text) {
    const kind = /^referendum ([\w-]+) v1\n/.exec(text.toString("latin1", 0, 40))?.[1];
    const order = new Document(text, this.office, kind === "registration" ? 20 << 10 : undefined);
    must(this.changes.withdrawn === undefined, "an order follows the withdrawal");
    must(!this.closed || (this.paperCloses > this.closes && kind !== "extension" && kind !== "withdrawal"), "the order comes too late");
    must(!this.referendum.isTest || kind === "withdrawal", "the test takes no order but a withdrawal");
    if (kind === "extension" || kind === "paper-extension") this.extend(order, kind);
    else if (kind === "withdrawal") this.withdraw(order);
    else if (this.m.version < 5) this.cancel(order);
    else if (kind === "reinstatement") this.reinstate(order);
    else if (kind === "admission") this.admit(order);
    else if (kind === "delegation") this.delegate(order);
    else if (kind === "revocation") this.revoke(order);
    else if (kind === "registration") this.register(order);
    else this.cancel(order);
  }

  /** @param {keyof Amended} what */
  count(what) {
    if (this.closed) (this.changes.late ??= { paper: 0, ...noRollChanges })[what]++;
    else if (what === "paper") this.changes.cards = (this.changes.cards ?? 0) + 1;
    else (this.changes.roll ??= { ...noRollChanges })[what]++;
  }

  /**
   * Takes the head of an order to this very office, and gives the key on the next line.
   * @param {Document} order
   * @param {string} kind
   * @param {string} key
   */
  takeSubject(order, kind, key) {
    order.takeHead(`${kind} v1`, this.m, `office ${this.office.id}`);
    return order.take(`${key} (${hash})`, `a ${key}`)[1];
  }

  /** @param {Document} order */
  withdraw(order) {
    must(this.m.version >= 5, "a vote under this manifest cannot be withdrawn");
    order.takeHead("withdrawal v1", this.m);
    const addressee = this.m.byId.get(order.take("office (.+)", "an office")[1]);
    must(addressee && this.office.path.includes(addressee), "the withdrawal is not for this office");
    this.changes.withdrawn = order.takeReason();
    order.takeSignatures(this.m, "order", signersOf(addressee));
  }

  /** @param {Document} order */
  cancel(order) {
    const credential = this.takeSubject(order, "cancellation", "credential");
    const index = this.roll.get(credential);
    const cause = order.take(`cause (lost|paper|died|other${this.m.version >= 5 ? "|moved" : ""})`, "a cause")[1];
    const replacement = cause === "lost" && this.roll.get(order.take(`replacement (${hash})`, "a replacement")[1]);
    const to = cause === "moved" && this.m.byId.get(order.take("to (.+)", "an office")[1]);
    const reinstated = canBeUndone(cause) && order.peek().startsWith("reinstated ") ? Number(order.take("reinstated ([1-8])", "a count")[1]) : 0;
    order.takeSignatures(this.m, "order", signersOf(this.office));
    must(index !== undefined && this.entitled(index), "the cancelled credential is not an eligible voter's");
    must(!canBeUndone(cause) || reinstated === (this.reinstated.get(index) ?? 0), "the cancellation is from another time");
    must(to === false || this.isOtherTown(to), "the move is not to another town");
    if (replacement !== false) {
      const spare = this.spare(replacement, "replacement");
      must(sectionAt(this.office, spare) === sectionAt(this.office, index), "the replacement is for other questions");
      this.amended.set(spare, "good");
    }
    this.amended.set(index, cause);
    if (to) {
      this.moves.left.set(credential, to);
      this.count("moved_out");
    }
    if (!this.closed || (cause !== "paper" && cause !== "moved")) {
      const counts = this.closed ? (this.changes.late_cancelled ??= {}) : this.changes.cancelled;
      counts[cause] = (counts[cause] ?? 0) + 1;
    } else if (cause === "paper") this.count("paper");
  }

  /**
   * Gives a roll index if it is that of a letter which can be issued.
   * @param {number | undefined} index
   * @param {string} what
   */
  spare(index, what) {
    must(index !== undefined && index >= this.office.electorate && !this.isTestCode(index), `the ${what} is not of the reserve`);
    must(!this.amended.has(index), `the ${what} was issued before`);
    return index;
  }

  /** @param {Document} order */
  reinstate(order) {
    const index = this.roll.get(this.takeSubject(order, "reinstatement", "credential"));
    const before = Number(order.take(`reinstated (${number})`, "a count")[1]);
    if (this.m.version >= 6 && order.peek().startsWith("withdrew ")) {
      const [, count, names] = order.take(`withdrew (${number})((?: ${hash})*)`, "a list of withdrawn ballots");
      must(Number(count) === names.split(" ").length - 1 && Number(count) <= mostWithdrawn, "it miscounts the withdrawn ballots");
    }
    order.takeSignatures(this.m, "order", signersOf(this.office));
    must(index !== undefined && canBeUndone(this.amended.get(index)), "the credential has no cancellation that can be undone");
    must(before === (this.reinstated.get(index) ?? 0) && before < mostReinstatements, "it undoes another cancellation");
    this.amended.set(index, "good");
    this.reinstated.set(index, before + 1);
    this.count("reinstated");
  }

  /** @param {Document} order */
  admit(order) {
    const credential = this.takeSubject(order, "admission", "credential");
    const none = hex(sha256(Buffer.concat([Buffer.from("referendum newcomer\n"), Buffer.from(credential, "hex")])));
    const formerly = order.peek().startsWith("formerly ") && order.take(`formerly (?!${none})(${hash})`, "a credential")[1];
    const from = formerly && this.checkDeparture(order.lines.pop() ?? "", formerly);
    order.takeSignatures(this.m, "order", signersOf(this.office));
    const index = this.spare(this.roll.get(credential), "letter");
    must(mayVote(this.referendum, this.office, index), "the letter is not for this referendum");
    const former = this.roll.get(formerly || none);
    must(!this.formers.has(formerly || none) && (former !== undefined) === (from === this.office), "the resident was admitted before, or is on this roll");
    // Within a shared box, the former letter has no cancellation in a question that was not put to it.
    const gains = former !== undefined && !mayVote(this.referendum, this.office, former);
    must(former === undefined || gains || this.amended.get(former) === "moved", "the former letter was not cancelled for a move");
    this.formers.add(formerly || none);
    this.amended.set(index, "good");
    if (formerly && from && !gains) this.moves.arrived.push({ from, credential: formerly, late: this.closed });
    this.count(from ? "moved_in" : "newcomers");
  }

  /**
   * Gives the office that a resident has left.
   * @param {string} line
   * @param {string} formerly
   */
  checkDeparture(line, formerly) {
    const encoded = Buffer.from(line.slice("departure ".length), "base64");
    must(line === `departure ${encoded.toString("base64")}`, "the last line is not a departure");
    const statement = decode(encoded, readStatement);
    const from = this.m.offices[statement.office];
    must(this.isOtherTown(from), "the departure is not from another town");
    decode(signedBody(this.m, from, "departure", statement), (r) => {
      r.version();
      must(r.u32() === this.office.index && hex(r.take(32)) === formerly, "the departure is another's, or is to another office");
      must(!r.list(() => r.u32()).includes(this.referendum.index), "the resident brings no vote along");
    });
    return from;
  }

  /** @param {Document} order */
  delegate(order) {
    const desk = this.takeSubject(order, "delegation", "desk");
    order.take("name [A-Za-z0-9][\\w-]{0,31}", "a name");
    if (order.peek().startsWith("needs ")) order.take("needs cards", "what the desk needs");
    order.takeSignatures(this.m, "order", signersOf(this.office));
    must(!this.desks.has(desk) && this.desks.size < mostDesks, "the key was delegated before, or is one too many");
    this.desks.set(desk, true);
  }

  /** @param {Document} order */
  revoke(order) {
    const desk = this.takeSubject(order, "revocation", "desk");
    order.takeSignatures(this.m, "order", signersOf(this.office));
    must(this.desks.get(desk), "the key is not delegated");
    this.desks.set(desk, false);
  }

  /** @param {Document} order */
  register(order) {
    const desk = this.takeSubject(order, "registration", "desk");
    const [lanes, all] = [Number(order.take(`lanes (${number})`, "some lanes")[1]), lanesOf(this.m, this.office)];
    for (const key of ["tray", "nonce"]) order.take(`${key} ${hash}`, `a ${key}`);
    /** @type {string[]} */
    const cards = [];
    while (order.peek().startsWith("card ")) cards.push(order.take(`card (${hash})`, "a card")[1]);
    order.takeSignatures(this.m, "registration", { officials: [Buffer.from(desk, "hex")] }, 1);
    must(this.desks.get(desk), "the key is not delegated");
    must(lanes < 2 ** all.length && (lanes >>> all.indexOf(this.referendum)) & 1, "the registration is not for this referendum");
    must(between(cards.length, 1, mostCards) && cards.every((card, i) => i === 0 || cards[i - 1] < card), "the cards are too many, or out of order");
    for (const index of cards.map((card) => this.roll.get(card))) {
      if (index === undefined || !this.entitled(index) || this.voters.has(index)) continue;
      this.amended.set(index, "paper");
      this.count("paper");
    }
  }

  /**
   * @param {Document} order
   * @param {string} kind
   */
  extend(order, kind) {
    const paper = kind === "paper-extension";
    must(!paper || (this.m.version >= 6 && this.referendum.paperCloses > 0), "this vote's paper polls cannot be extended alone");
    order.takeHead(`${kind} v1`, this.m, `referendum ${this.referendum.id}`);
    const addressee = this.m.byId.get(order.take("office (.+)", "an office")[1]);
    must(addressee && this.office.path.includes(addressee), "the extension is not for this office");
    must(addressee.path.includes(this.referendum.district), "the extension comes from outside the district");
    const { text: closes, time } = order.takeTime("closes");
    const reason = order.takeReason();
    order.takeSignatures(this.m, "order", signersOf(addressee));
    const [inForce, planned] = paper ? [Math.max(this.closes, this.paperCloses), this.referendum.paperCloses] : [this.closes, this.referendum.closes];
    must(time > inForce && time <= planned + week, "the time is not later, or is too late");
    must(this.changes.extensions.length < 64, "there are too many extensions");
    this.changes.extensions.push(paper ? { closes, reason, paper } : { closes, reason });
    if (paper) this.paperCloses = time;
    else this.closes = time;
  }
}
