// An office's book of returns, and what it adds up to: "Paper" in docs/formats.md.
import { decide, decides, leftOut, standingOf } from "./decision.js";
import { holds, Missing, must } from "./fault.js";
import { ballotsIn, openedIn, uncountedIn } from "./filing.js";
import { mayHaveLateOrders } from "./late.js";
import { between, sum } from "./lists.js";
import { within } from "./manifest.js";
import { rootOf } from "./merkle.js";
import { boxOf, stretchesOf } from "./owing.js";
import { withdrawnAndSealed } from "./seal.js";
import { readStatement, signedBody } from "./statement.js";
import { differences, showsTooFew, wasCounted } from "./subtraction.js";
import { decode, hex } from "./wire.js";

/** @typedef {import("./filing.js").Filing} Filing */
/** @typedef {import("./filing.js").Return} Return */
/** @typedef {import("./filing.js").Town} Town */
/** @typedef {import("./manifest.js").Office} Office */
/** @typedef {import("./seal.js").Seal} Seal */
/** @typedef {{paper: number, tokens: number, withdrawn: boolean, byTown?: number[], sealOnly?: boolean}} Register What a municipal office's log says, or its seal alone if the later orders are not known. */

const page = 256;

/** @param {import("./filing.js").Count & {unopened: number}} count */
const countLines = ({ unopened, blank, invalid, contested, counts }) =>
  `unopened ${unopened}\nblank ${blank}\ninvalid ${invalid}\ncontested ${contested}\ncounts ${counts.join(" ")}\n`;

/** @type {(made: Return, others: Return[]) => boolean} */
const supersedes = (made, others) => made.revision > others.length && others.every(({ revision }) => revision < made.revision);

/** @type {(made: Return, earlier: Return) => boolean} */
const recounts = ({ guests }, earlier) => openedIn(earlier) > 0 && guests.size === earlier.guests.size && [...guests.keys()].every((town) => earlier.guests.has(town));

export class Book {
  /** @type {Filing[]} */
  filings = [];
  /** @type {Map<Town, Return[]>} */
  returns = new Map();
  /** @type {{hash: string, version: number, book: Book} | undefined} The last certificate, and the book as it was before it. */
  certified;
  /** What the certificate that follows these filings says. One before version 3 takes no account of dropped ballots, and one before version 4 none of late orders.
   * @type {{version: number, needless: boolean, certifies?: string}} */
  endedAs = { version: 4, needless: false };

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
    if (folder.parse("paper", (file) => file.equals(Buffer.from(`${this.head("paper")}filings 0\n`)))) return this.checkLatest(folder);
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
    return this.checkLatest(folder);
  }

  /** @param {import("./archive.js").Folder} folder */
  checkLatest(folder) {
    const later = folder.names("book").find((name) => Number(/^\d+-(\d+)$/.exec(name)?.[1]) > this.filings.length);
    if (later) throw new Missing(`the archive has later filings than its paper total covers, in book/${later}`);
    return this;
  }

  /** @param {string} kind */
  head(kind, version = 1) {
    return `referendum ${kind} v${version}\nmanifest ${hex(this.rules.m.hash)}\nreferendum ${this.rules.referendum.id}\noffice ${this.office.id}\n`;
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
    if (!made || !host || (host !== made && host.guests.get(town) !== uncountedIn(made))) return undefined;
    const agreed = [...host.guests].every(([guest, ballots]) => {
      const own = this.standing(guest);
      return !within(guest.office, this.office) || (own?.host === host.town && uncountedIn(own) === ballots);
    });
    return agreed ? made : undefined;
  }

  /**
   * @param {Office} office
   * @returns {Town[]}
   */
  townsOf(office) {
    return [...[office, ...office.places].flatMap(({ id }) => this.rules.towns.get(id) ?? []), ...office.children.flatMap((child) => this.townsOf(child))];
  }

  /** @param {Office} office */
  unsettled(office) {
    return this.townsOf(office).filter((town) => !this.settled(town));
  }

  /** @param {Office[]} offices None lies within another. */
  sum(...offices) {
    const listed = (/** @type {Office} */ office) => this.townsOf(office).filter((town) => town.electorate > 0 || this.of(town).length > 0);
    const towns = offices.flatMap(listed);
    const settled = towns.flatMap((town) => this.settled(town) ?? []);
    const total = (/** @type {(made: Return) => number | undefined} */ figure) => sum(settled.map((made) => figure(made) ?? 0));
    return {
      towns: towns.length,
      returned: settled.length,
      unsettled: sum(towns.map((town) => town.electorate)) - total((made) => made.town.electorate),
      registered: total((made) => made.registered),
      accounted: total((made) => (listed(made.town.office).every((town) => this.settled(town)) ? made.registered : Math.min(made.registered, made.received))),
      shutOut: sum([...new Set(settled.filter((made) => made.withdrawn).map(({ town }) => town.office))].map((box) => boxOf(box, this).shutOut)),
      received: total((made) => made.own ?? made.received),
      unopened: total((made) => (made.count || made.host ? 0 : uncountedIn(made))),
      blank: total((made) => made.count?.blank),
      invalid: total((made) => made.count?.invalid),
      contested: total((made) => made.count?.contested ?? made.setAside),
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
    must(earlier.filter(({ revision, handedTo }) => revision === made.revision && (made.version === 1 || handedTo === made.handedTo)).length < 2, "a return has two rivals");
    if (made.handedTo !== this.office) return;
    must(supersedes(made, earlier), "a return does not supersede the earlier ones");
    const shows = made.version === 1 ? earlier.some((other) => this.showsNeighbourV1(made, other)) : showsTooFew(made, this.filings.flatMap((filing) => filing.made ?? []), this.rules);
    must(!shows, "a recount shows how a neighbour voted");
    must(made.withdrawn || !seal?.withdrawnAt.includes(made.town.office), "it took a return although the vote was withdrawn");
    const sealed = made.version > 1 && seal?.quoted.get(made.town.office)?.total;
    if (sealed) this.checkRegister(made, { paper: this.rules.referendum.paperCloses ? Infinity : sealed.paper, tokens: sealed.tokens, withdrawn: false }, true);
    if (seal && made.version > 1) must([...seal.quoted.keys()].every((office) => this.withinRolls(seal, office, made)), "it has more ballots than its roll");
    // Before manifest 7, a release that knew only certificates of version 3 may have taken it.
    if (seal && this.rules.belowFloor(made) && !(this.rules.m.version < 7 && holds(() => this.checkDecisive(made, seal, 3) ?? true))) this.checkDecisive(made, seal, 4);
    if (register) this.checkRegister(made, register);
  }

  /**
   * Whether the towns of an office that a seal quotes have no more ballots than their rolls.
   * @param {Seal} seal
   * @param {Office} office
   * @param {Return} [next] It replaces its town's standing return.
   */
  withinRolls(seal, office, next) {
    const towns = this.townsOf(office).filter((town) => !seal.gaps.some((gap) => within(town.office, gap)));
    /** @type {(one: Office) => number} */
    const rolls = (one) => (seal.gaps.includes(one) ? 0 : one.children.length > 0 ? sum(one.children.map(rolls)) : seal.electorate(one) + one.reserve);
    const received = sum(towns.map((town) => (town === next?.town ? next : this.standing(town))?.received ?? 0));
    return (next !== undefined && !towns.includes(next.town)) || received + (seal.quoted.get(office)?.total?.tokens ?? 0) <= rolls(office);
  }

  /**
   * @param {Return} made
   * @param {Return} earlier
   */
  showsNeighbourV1(made, earlier) {
    if (!made.count || !earlier.count || [0, ballotsIn(made.count)].includes(ballotsIn(earlier.count))) return false;
    return differences(made.guests, earlier.guests).some((n) => this.rules.tooFew(n));
  }

  /**
   * @param {Return} made
   * @param {Seal} seal
   * @param {number} version That of the certificates whose rules apply.
   */
  checkDecisive(made, seal, version) {
    const endedAs = { version, needless: false, certifies: this.filings.findLast((filing) => !filing.made)?.certifies ?? "" };
    const earlier = this.standing(made.town);
    if (made.version === 1 ? this.rules.belowFloor(earlier) : this.of(made.town).some((shown) => this.rules.belowFloor(shown) && recounts(made, shown))) return;
    const unopened = earlier && !earlier.count && !earlier.host;
    const opens = unopened && made.guests.size === 0;
    must(earlier && (opens || (made.version > 1 && (unopened || recounts(made, earlier)))), "a count below the floor is not of unopened ballots");
    const setAside = made.count?.contested ?? 0;
    const closed = opens ? earlier : { ...made, count: undefined, guests: new Map(), registered: 0, received: openedIn(made) + setAside, own: made.received, setAside };
    const [book, recounted] = [closed, made].map((standing) =>
      Object.assign(new Book(this.rules, this.office), { endedAs, filings: this.filings, returns: new Map(this.returns).set(made.town, [standing]) }));
    if (!opens && !this.of(made.town).some((shown) => recounts(made, shown))) {
      must(recounted.settled(made.town), "a count below the floor has a guest that does not name it");
      must(!wasCounted(made, this.filings.flatMap((filing) => filing.made ?? [])), "a count below the floor has ballots of another count");
    }
    for (const own of [...made.guests.keys()].flatMap((guest) => this.standing(guest) ?? [])) {
      book.returns.set(own.town, [{ ...own, host: undefined, count: { blank: 0, invalid: 0, contested: own.setAside, counts: [] } }]);
    }
    const allIn = [this, recounted].some((one) => one.owing(seal).length === 0 && one.undisputed() && !one.awaitsFailed(seal));
    const needed = made.version === 1
      ? this.complete(seal, 1) && decide(this.rules.referendum.rule, seal, this.endedUnder(1), true).ground === "awaits_paper"
      : allIn && decides(seal, book, made.town, Math.min(openedIn(made), uncountedIn(closed)));
    must(needed, "a count below the floor was not needed");
  }

  /**
   * @param {Return} made
   * @param {Register} register
   * @param {boolean} [passedBy] Only the bounds on its ballots then hold.
   */
  checkRegister(made, { paper, tokens, withdrawn, byTown }, passedBy = false) {
    must(!withdrawn || made.withdrawn || (passedBy && made.version === 1), "it took a return although the vote was withdrawn");
    const quotesWithdrawal = !made.withdrawn || (passedBy ? !withdrawn || made.logged === paper || made.handedTo === made.town.office : withdrawn);
    must(made.logged <= paper && quotesWithdrawal, "a return misquotes its office's log");
    const towns = this.townsOf(made.town.office).filter(({ electorate }) => electorate > 0 || made.version > 1);
    const all = towns.flatMap((town) => (town === made.town ? made : (this.standing(town) ?? [])));
    const completes = !passedBy && all.length === towns.length && (towns.length === 1 || this.of(made.town).length === 0);
    must(between(sum(all.map(({ registered }) => registered)), completes ? paper : 0, paper), "its returns have other residents registered for paper than its log");
    const own = byTown?.[made.town.place];
    must(own === undefined || between(made.registered, passedBy ? 0 : own, own), "a return has other residents registered for paper than its own town");
    must(sum(all.map(({ received }) => received)) + tokens <= sum(towns.map(({ electorate }) => electorate)) + made.town.office.reserve, "it has more ballots than its roll");
  }

  /**
   * Holds each return that counts against the log of its office, if that counts too.
   * @param {Seal} seal
   * @param {Map<Office, Register | undefined>} registers
   */
  checkRegisters(seal, registers) {
    let unknown;
    for (const town of this.townsOf(this.office)) {
      must((this.standing(town)?.withdrawn ?? true) || !seal.withdrawnAt.includes(town.office), "it counts a return although the vote was withdrawn");
      const [made, register] = [this.settled(town), registers.get(town.office)];
      if (!made || !register || seal.gaps.some((gap) => within(town.office, gap))) continue;
      if (!register.sealOnly) this.checkRegister(made, register, true);
      else if (!holds(() => this.checkRegister(made, register, true))) unknown = town;
    }
    if (unknown) throw new Missing(`a return of ${unknown.office.id} goes beyond its seal, and the orders after its close are not known`);
  }

  /**
   * Holds each town that the last certificate goes without against its office's log.
   * @param {Seal} seal
   * @param {Map<Office, Register | undefined>} registers
   */
  checkExcused(seal, registers) {
    if (!this.certified || this.certified.version === 1) return;
    const { book } = this.certified;
    for (const { office, electorate } of book.owing(seal)) {
      const register = registers.get(office);
      if (!register || register.sealOnly || register.withdrawn) continue;
      must(!(this.rules.referendum.paperCloses && electorate > 0) && register.paper <= book.sum(office).registered, "a result was certified without a town's paper");
    }
  }

  /** @param {Seal} seal It gives the towns outside its gaps that may have ballots which the book lacks. */
  owing(seal) {
    return stretchesOf(seal, seal.office, this).flatMap(({ towns, awaited }) => (awaited > 0 || this.rules.referendum.paperCloses ? towns : []));
  }

  undisputed() {
    return this.unsettled(this.office).every((town) => this.of(town).length === 0);
  }

  /** @param {Seal} seal Whether a town in one of its gaps has no return, and the district has not given that up. */
  awaitsFailed(seal) {
    return seal.gaps.some((gap) => this.unsettled(gap).length > 0) && this.filings.every(({ made }) => made);
  }

  /**
   * Whether a certificate needs no more returns of the towns that the seal counts.
   * @param {Seal} seal
   * @param {number} version
   */
  complete(seal, version) {
    const polls = this.rules.referendum.paperCloses;
    if (version === 1) {
      const [all, failed] = [this.sum(seal.office), this.sum(...seal.gaps)];
      return all.unsettled === failed.unsettled || (!polls && seal.paper <= all.accounted - failed.accounted);
    }
    const registered = (/** @type {Office} */ office) => this.sum(office).registered - this.sum(...seal.gaps.filter((gap) => within(gap, office))).registered;
    const sealed = (/** @type {Office} */ office) => (office === seal.office ? seal : seal.quoted.get(office)?.total)?.paper ?? 0;
    const [owing, quoted] = [this.owing(seal), [...seal.quoted.keys()]];
    const boxes = new Set(owing.filter(({ electorate, office }) => !polls || electorate > 0 || sealed(office) > registered(office)).map(({ office }) => office));
    if (boxes.size > 0 && (withdrawnAndSealed(seal) === 0 || sum([...boxes].map(seal.electorate)) > withdrawnAndSealed(seal))) return false;
    if (owing.length > 0 && standingOf(this.rules.referendum.rule, seal, this.endedUnder(version), false).withdrawn) return false;
    const typed = (/** @type {Town} */ town) => (this.settled(town)?.handedTo ?? town.office) !== town.office && !seal.gaps.some((gap) => within(town.office, gap));
    return quoted.every((office) => (polls || (version < 4 && !this.townsOf(office).some(typed)) || registered(office) <= sealed(office)) && this.withinRolls(seal, office));
  }

  /** Whether a seal can count a ballot as dropped whose voter has since voted on paper, and the book's rules allow for that. */
  get droppedMayGiveWay() {
    return this.endedAs.version >= 4 && this.rules.m.version < 6 && mayHaveLateOrders(this.rules.m, this.rules.referendum);
  }

  /** @param {Office} office The district or an area. It gives the certificate's number where only that tells, and else no limit. */
  statedDropped(office) {
    if (!this.droppedMayGiveWay || this.endedAs.certifies === undefined) return Infinity;
    const key = office === this.office ? "dropped-below-floor " : `dropped-in ${office.id} `;
    return Number(this.endedAs.certifies.split("\n").find((line) => line.startsWith(key))?.slice(key.length) ?? 0);
  }

  /** @param {Seal} seal It gives the seal by which the count is decided, which also names the failed towns whose returns say that they withdrew. */
  knowing(seal) {
    const said = this.townsOf(this.office).filter((town) => this.endedAs.version >= 4 && this.standing(town)?.withdrawn).map(({ office }) => office);
    const more = [...new Set(said)].filter((town) => seal.gaps.some((gap) => within(town, gap)) && !seal.withdrawnAt.includes(town));
    return { ...seal, withdrawnAt: [...seal.withdrawnAt, ...more], withdrawn: seal.withdrawn + sum(more.map(seal.electorate)) };
  }

  /**
   * Gives a copy of the book, which is decided by the rules of one version of a filing.
   * @param {number} version
   * @param {string} [certifies]
   */
  endedUnder(version, certifies) {
    const book = Object.assign(new Book(this.rules, this.office), { endedAs: { version, needless: false, certifies } });
    for (const filing of this.filings) book.add(filing);
    return book;
  }

  /**
   * @param {Filing} filing
   * @param {Seal} [seal] Without it there is no result to certify, and that is a finding already.
   */
  takeCertificate({ certifies, hash, reason }, seal) {
    must(this.office === this.rules.referendum.district, "only the district has certificates");
    if (!seal) return;
    const { rule } = this.rules.referendum;
    const version = Number(/^referendum certificate v(\d)/.exec(certifies ?? "")?.[1]);
    must(version >= 3 || this.rules.m.version < 6, "the certificate is older than the manifest");
    const book = this.endedUnder(version, certifies);
    seal = book.knowing(seal);
    const { ground, dropped, leaders } = decide(rule, seal, book, true);
    const matters = (/** @type {Return | undefined} */ made) => made !== undefined && !made.count && !made.host && decides(seal, book, made.town, uncountedIn(made));
    const stated = ground !== "awaits_paper" && ground !== "withdrawn";
    const unopenedMatter = !stated && (version < 3 || ground !== "withdrawn") && this.townsOf(this.office).some((town) => matters(this.settled(town)));
    const wentOn = withdrawnAndSealed(seal) + sum(seal.gaps.map(seal.electorate)) < seal.electorate(seal.office);
    const lacksOutcome = unopenedMatter || (version >= 4 && !stated && seal.withdrawn > 0 && wentOn);
    const needless = version >= 3 && Boolean(rule.tieBreak) && lacksOutcome && Boolean(certifies?.endsWith("outcome not_needed\n"));
    const sumsHideDropped = this.rules.m.version < 6 && this.office.children.some(({ children }) => children.length > 0);
    const tellsOfDropped = (sumsHideDropped || book.droppedMayGiveWay) && dropped > 0 && !this.filings.findLast(({ made }) => !made)?.certifies?.includes("\ndropped-below-floor ");
    const waives = version > 1 && unopenedMatter && !needless && (this.awaitsFailed(seal) || tellsOfDropped);
    const inAreas = rule.areas.filter(({ office }) => this.rules.m.version < 6 && (office.children.length > 0 || book.droppedMayGiveWay)).map(({ office }) => ({ id: office.id, n: leftOut(seal, office, book, true).dropped }));
    must((stated || needless || waives) && this.complete(seal, version) && this.undisputed(), "a result was certified before it was whole");
    must(reason || !seal.gaps.some((gap) => this.unsettled(gap).some(({ electorate }) => electorate > 0 || version > 1)), "a certificate leaves out a failed town without a reason");
    const paper = this.sum(this.office);
    const together = countLines({ ...paper, counts: paper.counts.map((n, option) => n + seal.counts[option]) });
    const outcome = [
      dropped > 0 ? `dropped-below-floor ${dropped}\n` : "",
      ...inAreas.filter(({ n }) => n > 0).map(({ id, n }) => `dropped-in ${id} ${n}\n`),
      `outcome ${needless ? "not_needed" : waives ? "awaits_paper" : ground}\n`,
      ...leaders.map((option) => `leader ${option}\n`),
    ].join("");
    must(certifies === `${this.head("certificate", version)}seal ${seal.hash}\n${this.treeLines()}${together}${outcome}`, "the certificate does not say what the seal and the returns give");
    if (waives) return;
    book.endedAs.needless = needless;
    this.certified = { hash, version, book };
  }
}
