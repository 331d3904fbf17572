// An office's book of returns, and what it adds up to: "Paper" in docs/formats.md.
import { decide, leftOut } from "./decision.js";
import { must } from "./fault.js";
import { ballotsIn } from "./filing.js";
import { between, sum } from "./lists.js";
import { within } from "./manifest.js";
import { rootOf } from "./merkle.js";
import { readStatement, signedBody } from "./statement.js";
import { decode, hex } from "./wire.js";

/** @typedef {import("./filing.js").Filing} Filing */
/** @typedef {import("./filing.js").Return} Return */
/** @typedef {import("./filing.js").Town} Town */
/** @typedef {import("./manifest.js").Office} Office */
/** @typedef {import("./seal.js").Seal} Seal */
/** @typedef {{paper: number, tokens: number, withdrawn: boolean}} Register What a municipal office's log says. */

const page = 256;

/** @param {import("./filing.js").Count & {unopened: number}} count */
const countLines = ({ unopened, blank, invalid, contested, counts }) =>
  `unopened ${unopened}\nblank ${blank}\ninvalid ${invalid}\ncontested ${contested}\ncounts ${counts.join(" ")}\n`;

/** @type {(made: Return, others: Return[]) => boolean} */
const supersedes = (made, others) => made.revision > others.length && others.every(({ revision }) => revision < made.revision);

export class Book {
  /** @type {Filing[]} */
  filings = [];
  /** @type {Map<Town, Return[]>} */
  returns = new Map();
  /** @type {{hash: string, book: Book} | undefined} The last certificate, and the book as it was before it. */
  certified;

  /**
   * @param {import("./filing.js").Filings} rules
   * @param {Office} office
   */
  constructor(rules, office) {
    this.rules = rules;
    this.office = office;
  }

  /**
   * Reads the office's paper total and its filings into an empty book.
   * @param {import("./archive.js").Folder} folder
   * @param {Seal} [seal]
   * @param {Register} [register]
   */
  read(folder, seal, register) {
    if (folder.parse("paper", (file) => file.equals(Buffer.from(`${this.head("paper")}filings 0\n`)))) return this;
    const total = folder.parse("paper", (file) => signedBody(this.rules.m, this.office, "paper total", decode(file, readStatement)).toString("latin1"));
    const [size, seen] = [Number(/^filings (\d+)$/m.exec(total)?.[1]), new Set()];
    for (let first = 0; first < size; first += page) {
      const end = Math.min(first + page, size);
      folder.parse(`book/${first}-${end}`, (file) => {
        const texts = decode(file, (r) => {
          r.version();
          return r.list((item) => item.bytes());
        });
        must(texts.length === end - first, "it has not as many filings as its name says");
        for (const filing of texts.map((text) => this.rules.parse(text))) {
          must(!seen.has(filing.hash), "a filing stands twice");
          seen.add(filing.hash);
          if (filing.made) this.checkReturn(filing.made, seal, register);
          else this.takeCertificate(filing, seal);
          this.add(filing);
        }
      });
    }
    const all = this.sum(this.office);
    const figures = `towns ${all.returned} of ${all.towns}\nregistered ${all.registered}\nreceived ${all.received}\n${countLines(all)}`;
    must(total === this.head("paper") + this.treeLines() + figures, "the paper total is not what its returns add up to");
    return this;
  }

  /** @param {string} kind */
  head(kind) {
    return `referendum ${kind} v1\nmanifest ${hex(this.rules.m.hash)}\nreferendum ${this.rules.referendum.id}\noffice ${this.office.id}\n`;
  }

  treeLines() {
    return `filings ${this.filings.length}\nroot ${hex(rootOf(this.filings.map(({ text }) => text)))}\n`;
  }

  /** @param {Filing} filing */
  add(filing) {
    this.filings.push(filing);
    if (filing.made) this.returns.set(filing.made.town, [...this.of(filing.made.town), filing.made].sort((a, b) => b.revision - a.revision));
  }

  /** @param {Town} town It gives the town's returns, the highest revision first. */
  of(town) {
    return this.returns.get(town) ?? [];
  }

  /** @param {Town} town */
  standing(town) {
    const latest = this.of(town).at(0);
    return latest && supersedes(latest, this.of(town).slice(1)) ? latest : undefined;
  }

  /** @param {Town} town It gives the town's standing return, if that counts. */
  settled(town) {
    const made = this.standing(town);
    const host = made?.host && within(made.host.office, this.office) ? this.standing(made.host) : made;
    if (!made || !host || (host !== made && host.guests.get(town) !== made.received)) return undefined;
    const agreed = [...host.guests].every(([guest, ballots]) =>
      !within(guest.office, this.office) || (this.standing(guest)?.host === host.town && this.standing(guest)?.received === ballots));
    return agreed ? made : undefined;
  }

  /**
   * @param {Office} office
   * @returns {Town[]}
   */
  townsOf(office) {
    return [...[office, ...office.places].flatMap(({ id }) => this.rules.towns.get(id) ?? []), ...office.children.flatMap((child) => this.townsOf(child))];
  }

  /** @param {Office[]} offices None lies within another. */
  sum(...offices) {
    const towns = offices.flatMap((office) => this.townsOf(office));
    const settled = towns.flatMap((town) => this.settled(town) ?? []);
    const total = (/** @type {(made: Return) => number | undefined} */ figure) => sum(settled.map((made) => figure(made) ?? 0));
    return {
      towns: towns.length,
      returned: settled.length,
      unsettled: sum(towns.map((town) => town.electorate)) - total((made) => made.town.electorate),
      registered: total((made) => made.registered),
      accounted: total((made) => (this.townsOf(made.town.office).every((town) => this.settled(town)) ? made.registered : Math.min(made.registered, made.received))),
      received: total((made) => made.received),
      unopened: total((made) => (made.count || made.host ? 0 : made.received)),
      blank: total((made) => made.count?.blank),
      invalid: total((made) => made.count?.invalid),
      contested: total((made) => made.count?.contested),
      counts: this.rules.referendum.options.map((_, option) => total((made) => made.count?.counts[option])),
    };
  }

  /**
   * @param {Return} made
   * @param {Seal} [seal]
   * @param {Register} [register]
   */
  checkReturn(made, seal, register) {
    const earlier = this.of(made.town);
    must(within(made.handedTo, this.office), "a return is from outside the office");
    must(earlier.filter(({ revision }) => revision === made.revision).length < 2, "a return has two rivals");
    if (made.handedTo !== this.office) return;
    must(supersedes(made, earlier), "a return does not supersede the earlier ones");
    must(!earlier.some((other) => this.showsNeighbour(made, other)), "a recount shows how a neighbour voted");
    if (seal && this.belowFloor(made)) this.checkDecisive(made, seal);
    if (register) this.checkRegister(made, register);
  }

  /** @param {Return} [made] */
  belowFloor(made) {
    return made?.count !== undefined && this.rules.tooFew(ballotsIn(made.count));
  }

  /**
   * @param {Return} made
   * @param {Return} earlier
   */
  showsNeighbour(made, earlier) {
    if (!made.count || !earlier.count || [0, ballotsIn(made.count)].includes(ballotsIn(earlier.count))) return false;
    return [[made, earlier], [earlier, made]].some(([a, b]) => this.rules.tooFew(sum([...a.guests].map(([guest, n]) => (b.guests.has(guest) ? 0 : n)))));
  }

  /**
   * @param {Return} made
   * @param {Seal} seal
   */
  checkDecisive(made, seal) {
    const earlier = this.standing(made.town);
    if (this.belowFloor(earlier)) return;
    must(earlier && !earlier.count && !earlier.host && made.guests.size === 0, "a count below the floor is not of unopened ballots");
    must(this.complete(seal) && decide(this.rules.referendum.rule, seal, this, true).ground === "awaits_paper", "a count below the floor was not needed");
  }

  /**
   * @param {Return} made
   * @param {Register} register
   * @param {boolean} [passedBy] Only the bounds on its ballots then hold.
   */
  checkRegister(made, { paper, tokens, withdrawn }, passedBy = false) {
    must(passedBy || !withdrawn, "it took a return although the vote was withdrawn");
    const towns = this.townsOf(made.town.office);
    const all = towns.flatMap((town) => (town === made.town ? made : (this.standing(town) ?? [])));
    const completes = !passedBy && all.length === towns.length && (towns.length === 1 || this.of(made.town).length === 0);
    must(between(sum(all.map(({ registered }) => registered)), completes ? paper : 0, paper), "its returns have other residents registered for paper than its log");
    must(sum(all.map(({ received }) => received)) + tokens <= sum(towns.map(({ electorate }) => electorate)) + made.town.office.reserve, "it has more ballots than its roll");
  }

  /**
   * Holds each return that counts, and has passed by an office that counts, against that office's log.
   * @param {Seal} seal
   * @param {Map<Office, Register | undefined>} registers
   */
  checkPassedBy(seal, registers) {
    for (const town of this.townsOf(this.office)) {
      const [made, register] = [this.settled(town), registers.get(town.office)];
      if (made && register && made.handedTo !== town.office && !seal.gaps.some((gap) => within(town.office, gap))) this.checkRegister(made, register, true);
    }
  }

  /** @param {Seal} seal Whether every town that it counts has made the return that it owes. */
  complete(seal) {
    if (this.sum(seal.office).unsettled === this.sum(...seal.gaps).unsettled) return true;
    return !this.rules.referendum.paperCloses && leftOut(seal, seal.office, this, true).awaited === 0;
  }

  /**
   * @param {Filing} filing
   * @param {Seal} [seal] Without it there is no result to certify, and that is a finding already.
   */
  takeCertificate({ certifies, hash, reason }, seal) {
    must(this.office === this.rules.referendum.district, "only the district has certificates");
    if (!seal) return;
    const { carried, ground } = decide(this.rules.referendum.rule, seal, this, true);
    const unsettled = this.townsOf(this.office).filter((town) => !this.settled(town));
    must(carried !== null && this.complete(seal) && unsettled.every((town) => this.of(town).length === 0), "a result was certified before it was whole");
    must(reason || !unsettled.some((town) => seal.gaps.some((gap) => within(town.office, gap))), "a certificate leaves out a failed town without a reason");
    const paper = this.sum(this.office);
    const together = countLines({ ...paper, counts: paper.counts.map((n, option) => n + seal.counts[option]) });
    must(certifies === `${this.head("certificate")}seal ${seal.hash}\n${this.treeLines()}${together}outcome ${ground}\n`, "the certificate does not say what the seal and the returns give");
    const book = new Book(this.rules, this.office);
    for (const filing of this.filings) book.add(filing);
    this.certified = { hash, book };
  }
}
