// Walks the tree of offices: "What is checked" in docs/auditors.md.
import { learnBoards } from "./board.js";
import { amend, readAmendments } from "./amendments.js";
import { Book } from "./book.js";
import { strayCut } from "./cuts.js";
import { decide, droppedAt, gaveWay, standingOf } from "./decision.js";
import { about, Fault, holds, Missing, must } from "./fault.js";
import { addLateOrders, falseDepartures } from "./late.js";
import { Filings } from "./filing.js";
import { decideGroup, tieBreakMatters } from "./groups.js";
import { distinct, sum } from "./lists.js";
import { countLog } from "./log.js";
import { recordersOf, within } from "./manifest.js";
import { checkMarks } from "./marks.js";
import { countNotices } from "./notices.js";
import { parseClosing, parseOpening } from "./opening.js";
import { Pool } from "./pool.js";
import { checkHolds, checkNamedTowns, parseDeclaration, parseSeal, sameTotal } from "./seal.js";
import { provedSplit, requireSplits } from "./split.js";
import { parseRoll } from "./roll.js";
import { checkShutting } from "./shutting.js";
import { checkSigned } from "./signed.js";
import { parseSignedList, readStatement } from "./statement.js";
import { expectedCounts } from "./testvote.js";
import { checkCheckpoint, readEntries } from "./tiles.js";
import { checkTranscript } from "./transcript.js";
import { checkBlame, readVerdict } from "./verdict.js";
import { decode, hex } from "./wire.js";

/** @typedef {import("./archive.js").Folder} Folder */
/** @typedef {import("./manifest.js").Manifest} Manifest */
/** @typedef {import("./manifest.js").Office} Office */
/** @typedef {import("./manifest.js").Referendum} Referendum */
/** @typedef {import("./seal.js").Seal} Seal */
/** @typedef {{kind: "wrong" | "missing" | "note", office: string, referendum?: string, entry?: number, text: string}} Finding */
/**
 * One office in one referendum.
 * @typedef {object} Part
 * @property {Office} office
 * @property {Referendum} referendum
 * @property {boolean} owed False in the test, and at and beneath an office that is recorded as failed.
 * @property {string} [known] The hash of a seal of this office that its parent has.
 * @property {Seal} [seal]
 * @property {number} [notices] At a municipal office whose list of them is in the archive.
 * @property {{paper: number}} [late] What orders did after the close, at a municipal office, unless the archive lacks their record.
 * @property {import("./orders.js").Moves} [moves] The same.
 * @property {number} [voided] Of those whom a box below its floor lists as not served, the ones whose online vote a known late order has ended.
 * @property {number[]} [byTown] The paper voters of each town in a shared box, if it has proved those.
 * @property {Book} [book] Unless its returns are wrong or incomplete.
 * @property {boolean} [falseReturns] Here or beneath.
 * @property {Part[]} children In the order of the slots.
 * @property {boolean} sound Whether the seal was found to follow from the office's log or slots.
 */
/** @typedef {ReturnType<typeof recount>} Report */

/**
 * Recounts every referendum. It gives a seal as a total only if all that it counts was recounted.
 * @param {ReturnType<typeof import("./archive.js").openArchive>} archive
 */
export function recount({ m, root, offices, own }) {
  const walk = new Walk(m, offices);
  walk.takeAmendments(root, own); // before any signature of a server is checked
  walk.readBoards();
  walk.visit(m.top, []);
  walk.checkMoves();
  walk.noteTest();
  const totals = walk.parts.filter(({ referendum }) => !referendum.isTest).flatMap((part) => (part.seal && proven(part) ? [{ referendum: part.referendum, seal: part.seal, keptOut: keptOut(part), voided: voidedIn(part.referendum, part.seal, part.falseReturns ? undefined : part.book), book: part.falseReturns ? undefined : part.book }] : []));
  /** @type {(referendum: Part["referendum"]) => (town: Part["office"]) => number | undefined} */
  const noticesIn = (referendum) => {
    const notices = new Map(walk.parts.filter((part) => part.referendum === referendum).map((part) => [part.office, part.seal?.uncounted || part.seal?.cutShort ? 0 : part.notices]));
    return (town) => (m.lodging ? notices.get(town) : 0);
  };
  const districts = totals.filter(({ referendum, seal }) => seal.office === referendum.district);
  /** @type {(tieBreak: Referendum) => boolean} A certificate that calls it not needed then lapses. */
  const isNeeded = ({ index }) => {
    const texts = districts.flatMap(({ referendum, seal, book }) =>
      (book && [1, 2].includes(index - referendum.index) ? [standingOf(referendum.rule, seal, book.certified?.book ?? book, book.certified !== undefined)] : []));
    return texts.length === 2 && tieBreakMatters(texts);
  };
  const results = districts.flatMap(({ book, ...total }) => {
    if (!book) return [];
    const part = book.certified?.book;
    const lapsed = part?.endedAs.needless && isNeeded(total.referendum);
    const [inForce, certified] = [lapsed ? part.endedUnder(4) : (part ?? book), part !== undefined && !lapsed];
    return [{ ...total, book: inForce, decision: { ...decide(total.referendum.rule, total.seal, inForce, certified, noticesIn(total.referendum)), certified } }];
  });
  const groups = m.groups.flatMap(({ id, first }) => {
    const three = results.filter(({ referendum }) => referendum.index >= first && referendum.index < first + 3);
    const standings = three.map(({ referendum, seal, book, decision }) => standingOf(referendum.rule, seal, book, decision.certified, noticesIn(referendum)));
    return three.length === 3 ? [{ id, ...decideGroup(standings), certified: three.every(({ decision }) => decision.certified) }] : [];
  });
  return { m, totals, results, groups, findings: walk.findings, changes: walk.changes, blames: walk.blames };
}

/**
 * @param {Part} part
 * @returns {boolean}
 */
const proven = ({ seal, sound, children }) => sound && !!seal?.slots.every((slot, i) => !slot.total || proven(children[i]));

/**
 * Adds up the notices at the municipal offices that a seal counts.
 * @param {Part} part
 * @returns {{notices: number, offices_not_asked: number}}
 */
function keptOut({ seal, children, notices }) {
  if (children.length === 0) return { notices: notices ?? 0, offices_not_asked: notices === undefined ? 1 : 0 };
  const sums = children.filter((_, i) => seal?.slots[i].total).map(keptOut);
  return { notices: sum(sums.map((s) => s.notices)), offices_not_asked: sum(sums.map((s) => s.offices_not_asked)) };
}

/**
 * @param {Office} office
 * @param {Referendum} referendum
 * @param {boolean} owed
 * @returns {Part}
 */
const newPart = (office, referendum, owed) => ({ office, referendum, owed, children: [], sound: false });

/**
 * @param {Part} part
 * @param {Seal} seal
 */
function checkOnlySeal(part, seal) {
  part.known ??= seal.hash;
  must(part.known === seal.hash, `${part.office.id} signed two different seals`);
}

/** @type {(part: Part) => Book[]} */
const booksBeneath = ({ children }) => children.flatMap((child) => [...(child.book ? [child.book] : []), ...booksBeneath(child)]);

/** @param {Part} part */
const registerOf = ({ seal, late, byTown }) => seal && { sealOnly: !late, paper: seal.paper + (late?.paper ?? 0), byTown, tokens: seal.tokens, withdrawn: seal.withdrawn > 0 };

class Walk {
  /** @type {Finding[]} */
  findings = [];
  /** @type {Part[]} */
  parts = [];
  /** @type {({office: string, referendum: string} & import("./orders.js").Changes)[]} */
  changes = [];
  blames = 0;
  /** @type {Map<Referendum, Filings>} */
  filings = new Map();

  /**
   * @param {Manifest} m
   * @param {Folder} offices
   */
  constructor(m, offices) {
    this.m = m;
    this.offices = offices;
  }

  /**
   * Runs a check, and turns its fault into a finding, so that the walk goes on.
   * @template T
   * @param {{office: Office, referendum?: Referendum, owed: boolean}} where
   * @param {() => T} check
   */
  attempt({ office, referendum, owed }, check) {
    try {
      return check();
    } catch (error) {
      if (!(error instanceof Fault)) throw error;
      const kind = error instanceof Missing ? "missing" : "wrong";
      if (owed || kind === "wrong") {
        this.findings.push({ kind, office: office.id, referendum: referendum?.id, entry: error.entry, text: error.message });
      }
      return undefined;
    }
  }

  /**
   * @param {Part} part
   * @param {string} text
   */
  note({ office, referendum }, text) {
    this.findings.push({ kind: "note", office: office.id, referendum: referendum.id, text });
  }

  /** Comes before any document is read. An office that goes by no replaced official has no such file. */
  readBoards() {
    for (const office of this.m.offices) {
      const folder = this.offices.folder(office.id);
      if (folder.has("officials")) this.attempt({ office, owed: true }, () => folder.parse("officials", (file) => learnBoards(this.m, file)));
    }
    for (const { office, successions } of this.m.boards.values()) {
      successions.forEach(({ seat, key }, i) => {
        this.findings.push({ kind: "note", office: office.id, text: `replacement ${i + 1} gave the seat of official ${seat} to the key ${key}` });
      });
    }
  }

  /**
   * @param {Folder} root
   * @param {ReturnType<typeof readAmendments>} own The auditor's, since an archive's maker can leave some out.
   */
  takeAmendments(root, own) {
    const amendments = this.attempt({ office: this.m.top, owed: true }, () =>
      (root.has("amendments") ? root.parse("amendments", (file) => amend(this.m, [...readAmendments(this.m, file), ...own])) : amend(this.m, own)));
    for (const { office, server } of new Map(amendments?.map((one) => [one.hash.toString("hex"), one])).values()) this.findings.push({ kind: "note", office: office.id, text: `its server ${server} got a new key by an amendment` });
  }

  /** @param {Part} part */
  folderOf({ office, referendum }) {
    return this.offices.folder(`${office.id}/referenda/${referendum.id}`);
  }

  /**
   * @param {Office} office
   * @param {Part[]} inherited Its parts in the referenda of the districts above it.
   */
  visit(office, inherited) {
    const own = this.m.referenda.filter((referendum) => referendum.district === office);
    const parts = [...inherited, ...own.map((referendum) => newPart(office, referendum, !referendum.isTest))];
    this.parts.push(...parts);
    for (const part of parts) part.seal = this.attempt(part, () => this.readSeal(part));
    if (office.children.length > 0) parts.forEach((part) => this.checkParent(part));
    else if (parts.length > 0) this.checkMunicipal(office, parts);
    office.children.forEach((child, slot) => this.visit(child, parts.map((part) => part.children[slot])));
    for (const part of parts) {
      if (part.seal) part.seal.beneath = part.children.flatMap(({ seal }) => seal ?? []);
      const before = this.findings.length;
      part.book = this.attempt({ ...part, owed: part.owed && office === part.referendum.district }, () => this.readBook(part));
      part.falseReturns = this.findings[before]?.kind === "wrong" || part.children.some((child) => child.falseReturns);
    }
  }

  /** @param {Part} part */
  readSeal(part) {
    return this.folderOf(part).parse("seal", (file) => {
      const seal = parseSeal(this.m, part.referendum, part.office, decode(file, readStatement));
      checkOnlySeal(part, seal);
      return seal;
    });
  }

  /** @param {Part} part */
  readBook(part) {
    const rules = this.filings.get(part.referendum) ?? new Filings(this.m, part.referendum);
    this.filings.set(part.referendum, rules);
    const [book, folder] = [new Book(rules, part.office), this.folderOf(part)];
    if (this.m.lodging && (part.seal || folder.has("paper"))) book.read(folder, part.seal, part.late && registerOf(part));
    const beneath = new Map(booksBeneath(part).map((other) => [other.office, { filings: other.filings, hashes: new Set(other.filings.map(({ hash }) => hash)) }]));
    for (const { made, hash } of book.filings) {
      const first = made && beneath.get(made.handedTo);
      if (!made || !first || first.hashes.has(hash)) continue;
      // A book that has only a town's earlier returns may have been copied before this one was made.
      const mayPrecede = first.filings.every((other) => other.made?.town !== made.town || other.made.revision < made.revision);
      must(mayPrecede, "it counts a return which the office that it was handed to does not have");
    }
    if (part.seal && part.office === part.referendum.district) {
      const parts = this.parts.filter(({ referendum }) => referendum === part.referendum);
      const registers = new Map(parts.map((other) => [other.office, registerOf(other)]));
      (book.certified?.book ?? book).checkRegisters(part.seal, registers);
      book.checkExcused(part.seal, registers);
      if (book.certified) this.checkStatedDropped(part.seal, book.certified.book, parts);
      requireSplits(parts, (book.certified?.book ?? book).filings);
    }
    return book;
  }

  /**
   * Holds the dropped ballots that a certificate states against the late orders of the towns below their floor.
   * @param {Seal} seal
   * @param {Book} book
   * @param {Part[]} parts
   */
  checkStatedDropped(seal, book, parts) {
    if (!book.droppedMayGiveWay) return;
    for (const office of [seal.office, ...book.rules.referendum.rule.areas.map((area) => area.office)]) {
      const towns = parts.filter((part) => part.office.children.length === 0 && part.owed && within(part.office, office) && part.seal?.tokens === 0);
      const hidden = droppedAt(this.m, seal, office) - book.statedDropped(office) - sum(towns.map(({ voided }) => voided ?? 0));
      must(hidden <= sum(towns.map((town) => (town.late ? 0 : (town.seal?.notServed ?? 0)))), "the certificate hides ballots that were dropped below the floor");
      if (hidden > 0) throw new Missing("its certificate takes voters off those dropped, and a town shows no record of the orders after the close that would allow that");
    }
  }

  /** @param {Part} part */
  checkParent(part) {
    const { office, referendum, seal } = part;
    part.children = office.children.map((child) => newPart(child, referendum, part.owed && !seal?.gaps.includes(child)));
    if (!seal) return;
    const folder = this.folderOf(part);
    this.attempt(part, () => {
      folder.parse("slots", (file) => decode(file, (r) => this.checkFillings(r, part, seal)));
      this.checkSigned(part, seal);
      part.sound = true;
    });
    this.attempt(part, () => folder.parse("conflicts", (file) => this.checkConflicts(part, file)));
  }

  /**
   * @param {import("./wire.js").Reader} r
   * @param {Part} part
   * @param {Seal} seal
   */
  checkFillings(r, { referendum, children }, seal) {
    r.version();
    must(r.u32() === seal.slots.length, "there is not one filling for each child");
    /** @type {Seal[]} */
    const sealed = [];
    seal.slots.forEach((slot, i) =>
      about(slot.child.id, () => {
        must(r.u8() === (slot.total ? 1 : 2), "the filling is not of the slot's kind");
        if (slot.total) {
          const child = parseSeal(this.m, referendum, slot.child, readStatement(r));
          checkHolds(seal, slot, child);
          sealed.push(child);
          children[i].known = slot.hash;
          return;
        }
        const { hash, reason } = parseDeclaration(this.m, referendum, slot.child, r.bytes());
        must(hash === slot.hash, "the slot names another declaration");
        this.note(children[i], `recorded as failed, with an electorate of ${seal.electorate(slot.child)}: ${JSON.stringify(reason)}`);
      }),
    );
    checkNamedTowns(this.m, referendum, seal, sealed);
    for (const town of seal.office === referendum.district ? seal.withdrawnAt : []) {
      if (seal.gaps.some((gap) => within(town, gap))) this.note(newPart(town, referendum, false), "the vote was WITHDRAWN there before it failed, as the offices above it say");
    }
  }

  /**
   * @param {Part} part
   * @param {Buffer} file
   */
  checkConflicts({ office, referendum, children }, file) {
    for (const statement of parseSignedList(this.m, office, `referenda/${referendum.id}/conflicts`, file, readStatement)) {
      const child = children.find((part) => part.office.index === statement.office);
      must(child, "a seal is not a child's");
      checkOnlySeal(child, parseSeal(this.m, referendum, child.office, statement));
      this.note(child, "its seal came to a full slot");
    }
  }

  /**
   * @param {Office} office
   * @param {Part[]} parts
   */
  checkMunicipal(office, parts) {
    const folder = this.offices.folder(office.id);
    const where = { office, owed: parts.some((part) => part.owed) };
    const roll = this.attempt(where, () => folder.parse("roll", (file) => parseRoll(office, file)));
    if (roll) {
      const issueOf = this.transcriptsOf(office, roll);
      for (const part of parts) this.attempt(part, () => this.checkLog(part, roll, issueOf));
    }
    const verdicts = this.attempt(where, () =>
      folder.parse("verdicts", (file) => {
        const list = parseSignedList(this.m, office, "verdicts", file, readVerdict);
        must(distinct(list.map(({ run }) => run)), "a run has two verdicts");
        return list;
      }),
    );
    for (const verdict of verdicts ?? []) {
      this.attempt(where, () => {
        folder.parse(`blame/${hex(verdict.run)}`, (file) => checkBlame(this.m, office, verdict, file));
        this.blames++;
      });
    }
  }

  /**
   * A run serves several referenda, so each transcript is checked once and remembered.
   * @param {Office} office
   * @param {import("./roll.js").Roll} roll
   * @returns {import("./log.js").Issues}
   */
  transcriptsOf(office, roll) {
    const checked = new Map();
    return (run) => {
      const path = `transcripts/${hex(run)}`;
      if (!checked.has(path)) {
        checked.set(path, this.offices.folder(office.id).parse(path, (file) => checkTranscript(this.m, office, roll, file)));
      }
      return checked.get(path);
    };
  }

  /**
   * @param {Part} part
   * @param {import("./roll.js").Roll} roll
   * @param {import("./log.js").Issues} issueOf
   */
  checkLog(part, roll, issueOf) {
    const { referendum, seal } = part;
    if (!seal) return;
    const log = this.folderOf(part);
    this.attempt(part, () => log.parse("checkpoint", (file) => checkCheckpoint(this.m, referendum, seal, file)));
    const opening = seal.closing ? log.parse("opening", (file) => parseOpening(this.m, referendum, seal, file)) : undefined;
    if (opening) this.checkHolders(part, opening);
    const pool = new Pool(this.m, referendum, seal, this.offices.folder(part.office.id), opening);
    const { total, orders, runs, absent, voters, held, listed } = countLog(this.m, referendum, part.office, roll, readEntries(log, seal), issueOf, pool, opening);
    const { changes } = orders;
    // No entry shows that voters were uncounted, or that a wait was cut short.
    must(sameTotal({ ...total, dropped: seal.dropped, voided: seal.voided, uncounted: seal.uncounted, cutShort: seal.cutShort, weighed: seal.weighed, nonVoters: seal.nonVoters }, seal), "the seal's total is not that of the entries");
    must(seal.dropped <= held.length, "the seal has more dropped ballots than the log marks as held");
    if (seal.lossAt.length === 0) this.checkCuts(part, pool.ids); // or else it may have given a batch up
    this.checkSigned(part, seal, runs);
    checkMarks(seal, orders, Boolean(changes.withdrawn));
    checkShutting(this.m, seal, orders);
    must(seal.withdrawn === (changes.withdrawn ? seal.electorate(part.office) : 0), "the seal and the log differ on whether the vote was withdrawn");
    part.sound = true;
    if (referendum.isTest) this.compareAnswers(part, seal, [...voters].map(roll.at));
    this.attempt(part, () => this.checkNotices(part, absent));
    this.attempt(part, () => this.checkLateOrders(part, orders));
    if (part.late) this.attempt(part, () => (part.byTown = provedSplit(orders, this.offices.folder(part.office.id), log)));
    this.checkDropped(part, seal, held.filter((voter) => orders.entitled(voter)).length, [...listed].filter((voter) => !orders.entitled(voter)).length);
    if (Object.keys(changes.cancelled).length + changes.extensions.length > 0 || changes.withdrawn || changes.cards || changes.roll || changes.late || changes.late_cancelled) {
      this.changes.push({ office: part.office.id, referendum: referendum.id, ...changes });
    }
  }

  /**
   * Only an order from after the close can take a listed voter off those dropped or not served.
   * @param {Part} part
   * @param {Seal} seal
   * @param {number} dropped What the log and the known late orders give.
   * @param {number} voided The same.
   */
  checkDropped(part, seal, dropped, voided) {
    if (part.late) {
      part.voided = voided;
      part.sound = seal.dropped >= dropped && seal.voided <= voided;
      must(seal.dropped >= dropped, "the seal hides ballots that were dropped below the floor");
      must(seal.voided <= voided, "the seal hides voters who were not served");
    } else if (seal.dropped < dropped || seal.voided > voided) {
      this.attempt(part, () => {
        throw new Missing("its seal takes voters off those dropped or not served, and it shows no record of the orders after the close that would allow that");
      });
    }
  }

  /**
   * One replica signs this list, so an order that does not fit is only left out.
   * @param {Part} part
   * @param {import("./orders.js").Orders} orders
   */
  checkLateOrders(part, orders) {
    const unfit = addLateOrders(orders, this.folderOf(part));
    if (unfit === undefined) {
      this.note(part, "it shows no record of its orders after the close, so it is not known who was registered for paper since");
      return;
    }
    if (unfit > 0) this.note(part, `its record of orders after the close has ${unfit} that are false or do not fit, which are not counted`);
    part.late = orders.changes.late ?? { paper: 0 };
    part.moves = orders.moves;
  }

  /**
   * A tester may have chosen another answer, so a difference proves nothing against the office.
   * @param {Part} part
   * @param {Seal} seal
   * @param {Buffer[]} keys Those of the test codes that voted.
   */
  compareAnswers(part, { counts }, keys) {
    const [got, expected] = [counts.join(" "), expectedCounts(keys).join(" ")];
    if (got !== expected) this.note(part, `the test counted [${got}], but the codes that voted were to choose [${expected}]`);
  }

  noteTest() {
    const parts = this.parts.filter(({ referendum }) => referendum.isTest);
    const seals = parts.flatMap(({ sound, seal }) => (sound && seal ? [seal] : []));
    const ballots = sum(seals.filter(({ office }) => office.roll).map(({ counts, noAnswer }) => sum(counts) + noAnswer));
    if (parts.length > 0) this.note(parts[0], `the test counts in no total; ${seals.length} seals of it were read, with ${ballots} ballots`);
  }

  /** A move after the close may have come between the copies of the two offices' records. */
  checkMoves() {
    for (const { part, late, text } of falseDepartures(this.parts)) {
      if (late) this.note(part, `${text} yet`);
      else this.attempt(part, () => must(false, text));
    }
  }

  /**
   * No total rests on the notices, so an office owes no list of them, and a false one is only left out.
   * @param {Part} part
   * @param {(credential: string) => boolean} absent
   */
  checkNotices(part, absent) {
    const folder = this.folderOf(part);
    if (!this.m.lodging || !folder.has("kept-out")) return;
    const { valid, invalid } = folder.parse("kept-out", (file) => countNotices(this.m, part.referendum, part.office, file, absent));
    if (invalid > 0) this.note(part, `its list of voters who say that they were kept out has ${invalid} false notices, which are not counted`);
    part.notices = valid;
  }

  /**
   * An archive has this list only if it holds a proof. A list that cannot be read proves nothing.
   * @param {Part} part
   * @param {Seal} seal
   * @param {Set<string>} [runs]
   */
  checkSigned(part, seal, runs) {
    const { office, referendum } = part;
    const folder = this.folderOf(part);
    if (!folder.has("signed")) return;
    folder.parse("signed", (file) => {
      const read = () => parseSignedList(this.m, office, `referenda/${referendum.id}/signed`, file, readStatement);
      if (holds(read)) read().forEach((statement) => checkSigned(this.m, referendum, seal, statement, runs));
      else this.note(part, "its list of what else it signed is damaged");
    });
  }

  /**
   * A batch that overlaps a logged one may have linked its voters. An archive has a holder's list only if that holds a proof.
   * @param {Part} part
   * @param {Set<string>} logged The ids of the log's mixed batches.
   */
  checkCuts(part, logged) {
    const { office, referendum } = part;
    for (const holder of this.m.lodging ? recordersOf(this.m, office) : []) {
      const strays = holds(() => strayCut(this.m, referendum, office, this.offices.folder(holder.id), logged));
      this.attempt(part, () => must(!strays, `it signed a batch of lodgements which ${holder.id} has recorded and its sealed log lacks`));
    }
  }

  /**
   * A share from a backup, or a second closing, may mean that two sums were decrypted. A holder owes no file.
   * @param {Part} part
   * @param {import("./opening.js").Opening} opening
   */
  checkHolders(part, { closing, recoveredBy }) {
    const { office, referendum } = part;
    if (recoveredBy) this.note(part, `the officials of ${recoveredBy.id} helped decrypt its sum from a backup, in place of its holders`);
    for (const holder of recordersOf(this.m, office)) {
      const held = this.attempt({ office: holder, referendum, owed: false }, () =>
        this.offices.folder(holder.id).parse(`held/${office.id}/${referendum.id}`, (file) => parseClosing(this.m, referendum, office, decode(file, readStatement))),
      );
      this.attempt(part, () => must(!held || held.hash.equals(closing.hash), `it signed two different closings, and ${holder.id} has recorded the other`));
    }
  }
}

/**
 * Counts the voters whom a seal has as not served, and who have since taken paper or been cancelled.
 * @param {import("./manifest.js").Referendum} referendum
 * @param {import("./seal.js").Seal} seal
 * @param {import("./book.js").Book} [book]
 */
function voidedIn(referendum, seal, book) {
  const certified = seal.office === referendum.district ? book?.certified?.book : undefined;
  return seal.voided + (certified ? gaveWay(seal, seal.office, certified) : 0);
}
