// What officials change during a vote: "Orders" in docs/formats.md.
import { must } from "./fault.js";
import { Document, hash } from "./text.js";

/** @typedef {import("./manifest.js").Manifest} Manifest */
/** @typedef {import("./manifest.js").Office} Office */
/** @typedef {import("./manifest.js").Referendum} Referendum */
/** @typedef {{cancelled: Record<string, number>, extensions: {closes: string, reason: string}[], withdrawn?: string}} Changes */

const week = 7 * 24 * 3600 * 1000;

/** @param {Office} office */
const signersOf = (office) => (office.officials.length >= 2 ? office : office.path[1]);

/** The orders of one sealed log, carried out one after another. */
export class Orders {
  /** @type {Map<number, boolean>} By roll index, whether a credential that an order named may vote. */
  amended = new Map();
  /** @type {Changes} */
  changes = { cancelled: {}, extensions: [] };

  /**
   * @param {Manifest} m
   * @param {Referendum} referendum
   * @param {Office} office
   * @param {import("./roll.js").Roll} roll
   */
  constructor(m, referendum, office, roll) {
    this.m = m;
    this.referendum = referendum;
    this.office = office;
    this.roll = roll;
    this.closes = referendum.closes;
  }

  /** @param {number | undefined} index on the roll */
  entitled(index) {
    return index !== undefined && (this.amended.get(index) ?? (index < this.office.electorate && !this.roll.onPaper(index)));
  }

  /** @param {Buffer} text */
  add(text) {
    const order = new Document(text);
    must(this.changes.withdrawn === undefined, "an order follows the withdrawal");
    if (order.lines[0] === "referendum extension v1") this.extend(order);
    else if (order.lines[0] === "referendum withdrawal v1") this.withdraw(order);
    else this.cancel(order);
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
    order.takeHead("cancellation v1", this.m, `office ${this.office.id}`);
    const index = this.roll.get(order.take(`credential (${hash})`, "a credential")[1]);
    const cause = order.take("cause (lost|paper|died|other)", "a cause")[1];
    const replacement = cause === "lost" && this.roll.get(order.take(`replacement (${hash})`, "a replacement")[1]);
    order.takeSignatures(this.m, "order", signersOf(this.office));
    must(index !== undefined && this.entitled(index), "the cancelled credential is not an eligible voter's");
    if (replacement !== false) {
      must(replacement !== undefined && replacement >= this.office.electorate, "the replacement is not of the reserve");
      must(!this.amended.has(replacement), "the replacement was issued before");
      this.amended.set(replacement, true);
    }
    this.amended.set(index, false);
    this.changes.cancelled[cause] = (this.changes.cancelled[cause] ?? 0) + 1;
  }

  /** @param {Document} order */
  extend(order) {
    order.takeHead("extension v1", this.m, `referendum ${this.referendum.id}`);
    const addressee = this.m.byId.get(order.take("office (.+)", "an office")[1]);
    must(addressee && this.office.path.includes(addressee), "the extension is not for this office");
    must(addressee.path.includes(this.referendum.district), "the extension comes from outside the district");
    const { text: closes, time } = order.takeTime("closes");
    const reason = order.takeReason();
    order.takeSignatures(this.m, "order", signersOf(addressee));
    must(time > this.closes && time <= this.referendum.closes + week, "the time is not later, or is too late");
    must(this.changes.extensions.push({ closes, reason }) <= 64, "there are too many extensions");
    this.closes = time;
  }
}
