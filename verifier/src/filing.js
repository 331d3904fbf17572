// Returns and certificates: "Paper" in docs/formats.md.
import { townElectorateOf, townReserveOf } from "./classes.js";
import { sha256 } from "./crypto.js";
import { must } from "./fault.js";
import { ascending, between, sum } from "./lists.js";
import { within } from "./manifest.js";
import { signersOf } from "./orders.js";
import { Document, number } from "./text.js";
import { hex } from "./wire.js";

/** @typedef {import("./manifest.js").Manifest} Manifest */
/** @typedef {import("./manifest.js").Office} Office */
/** @typedef {import("./manifest.js").Referendum} Referendum */
/** @typedef {{id: string, office: Office, place: number, rank: number, electorate: number, area: Office}} Town */
/** @typedef {{blank: number, invalid: number, contested: number, counts: number[]}} Count */
/**
 * @typedef {object} Return
 * @property {1 | 2} version
 * @property {Town} town
 * @property {number} revision
 * @property {Office} handedTo
 * @property {number} registered
 * @property {number} received
 * @property {number} [own] In a return that is only supposed: those of `received` that are not its guests'.
 * @property {number} setAside The contested ballots of a return without a count.
 * @property {number} logged
 * @property {boolean} withdrawn
 * @property {Map<Town, number>} guests
 * @property {Town} [host]
 * @property {Count} [count]
 */
/** @typedef {{text: Buffer, hash: string, reason: string, made?: Return, certifies?: string}} Filing A certificate has its lines before any reason. */

/** @param {Count} count */
export const ballotsIn = ({ blank, invalid, contested, counts }) => blank + invalid + contested + sum(counts);

/** @param {Return} made */
export const openedIn = ({ count }) => (count ? ballotsIn(count) - count.contested : 0);

/** @param {Return} made One without a count. */
export const uncountedIn = ({ received, setAside }) => received - setAside;

/** The towns of one referendum, and what their officials and the district's may sign. */
export class Filings {
  /** @type {Map<string, Town>} */
  towns = new Map();

  /**
   * @param {Manifest} m
   * @param {Referendum} referendum
   */
  constructor(m, referendum) {
    this.m = m;
    this.referendum = referendum;
    const areas = new Set(referendum.rule.areas.map((area) => area.office));
    for (const office of m.offices.filter((o) => o.roll && within(o, referendum.district))) {
      const area = office.path.find((above) => areas.has(above)) ?? referendum.district;
      [office, ...office.places].forEach(({ id }, place) => {
        const electorate = townElectorateOf(referendum, office, place);
        if (electorate + townReserveOf(referendum, office, place) > 0) this.towns.set(id, { id, office, place, rank: this.towns.size, electorate, area });
      });
    }
  }

  /** @param {number} ballots */
  tooFew(ballots) {
    return between(ballots, 1, this.m.paperFloor - 1);
  }

  /** @param {Return} [made] */
  belowFloor(made) {
    return made?.count !== undefined && this.tooFew(made.version === 1 ? ballotsIn(made.count) : openedIn(made));
  }

  /**
   * @param {Buffer} text
   * @returns {Filing}
   */
  parse(text) {
    const { m, referendum } = this;
    const lines = new Document(text, referendum.district, 18 << 10);
    const made = /^referendum certificate v[1-4]$/.test(lines.peek()) ? undefined : this.takeReturn(lines);
    if (made) lines.taker = made.handedTo;
    else lines.next = 12;
    while (!made && /^(dropped-below-floor|dropped-in|outcome|leader) /.test(lines.peek())) lines.next++;
    const certifies = made ? undefined : `${lines.lines.slice(0, lines.next).join("\n")}\n`;
    const reason = lines.peek().startsWith("reason ") ? lines.takeReason() : "";
    must(!made || reason || (made.revision === 1 && made.received <= made.registered && made.handedTo === made.town.office), "a return lacks its reason");
    const body = lines.takeSignatures(m, made ? "return" : "certified result", signersOf(made?.town.office ?? referendum.district));
    return { text, hash: hex(sha256(body)), reason, made, certifies };
  }

  /** @param {string} id */
  town(id) {
    const town = this.towns.get(id);
    must(town, "a return names a town that has no vote");
    return town;
  }

  /** @param {Document} lines */
  takeReturn(lines) {
    const figure = (/** @type {string} */ key) => Number(lines.take(`${key} (${number})`, key)[1]);
    const version = lines.peek() === "referendum return v1" ? 1 : 2;
    lines.takeHead(`return v${version}`, this.m, `referendum ${this.referendum.id}`);
    const [office, town, revision] = [lines.take("office (.+)", "an office")[1], this.town(lines.take("town (.+)", "a town")[1]), figure("revision")];
    const handedTo = this.m.byId.get(lines.take("handed-to (.+)", "an office")[1]);
    must(office === town.office.id && handedTo && within(town.office, handedTo) && within(handedTo, this.referendum.district), "a return names a wrong office");
    /** @type {Return} */
    const made = { version, town, revision, handedTo, registered: figure("registered"), received: figure("received"), logged: 0, withdrawn: false, setAside: 0, guests: new Map() };
    if (lines.peek().startsWith("logged ")) {
      made.logged = figure("logged");
      const roll = town.office.reserve + sum([town.office, ...town.office.places].map(({ id }) => this.towns.get(id)?.electorate ?? 0));
      must(version > 1 && handedTo !== town.office && between(made.logged, 1, roll), "a return cannot quote this of its office's log");
    }
    made.withdrawn = lines.peek() === "withdrawn";
    if (made.withdrawn) lines.next++;
    if (lines.peek().startsWith("set-aside ")) {
      made.setAside = figure("set-aside");
      must(version > 1 && made.setAside > 0, "a return cannot set these ballots aside");
    }
    while (lines.peek().startsWith("includes ")) {
      const [, id, ballots] = lines.take(`includes (.+) (${number})`, "a neighbour's ballots");
      must(!made.guests.has(this.town(id)), "a neighbour stands twice");
      made.guests.set(this.town(id), Number(ballots));
    }
    if (lines.peek() === "unopened") lines.next++;
    else if (lines.peek().startsWith("counted-with ")) made.host = this.town(lines.take("counted-with (.+)", "a town")[1]);
    else {
      const [blank, invalid, contested] = ["blank", "invalid", "contested"].map(figure);
      const counts = lines.take(`counts((?: ${number}){${this.referendum.options.length}})`, "one count for each option")[1];
      made.count = { blank, invalid, contested, counts: counts.split(" ").slice(1).map(Number) };
    }
    this.check(made);
    return made;
  }

  /** @param {Return} made */
  check(made) {
    const { town, revision, handedTo, registered, received, setAside, guests, host, count } = made;
    must(between(revision, 1, 100) && Math.max(registered, received) <= town.electorate + town.office.reserve, "a return is past its limits");
    const neighbours = [...guests.keys(), ...(host ? [host] : [])];
    must(neighbours.every((other) => other !== town && other.area === town.area), "a neighbour is not another town of the same area");
    const fitsGuest = (/** @type {number} */ n) => this.tooFew(n) || (made.version > 1 && n > 0);
    must(!made.withdrawn || (made.version > 1 && received === 0 && guests.size === 0), "a return has ballots although the vote was withdrawn");
    if (!count) {
      must(guests.size === 0 && (host && revision > 1 ? fitsGuest(uncountedIn(made)) : this.tooFew(uncountedIn(made))), "a return lacks its count");
      return;
    }
    must(guests.size <= 64 && ascending(neighbours.map(({ rank }) => rank)) && [...guests.values()].every(fitsGuest), "the neighbours of a return are wrong");
    must(setAside === 0 && ballotsIn(count) === received + sum([...guests.values()]), "a return does not add up");
    must(!this.belowFloor(made) || (handedTo === this.referendum.district && revision > 1), "a return is below the floor");
  }
}
