// The manifest: docs/manifest.md.
import { checkFranchise, sectionsOf } from "./classes.js";
import { digest, sha256, signed } from "./crypto.js";
import { about, must } from "./fault.js";
import { linkGroups } from "./groups.js";
import { between, distinct, sum, times } from "./lists.js";
import { rootOf } from "./merkle.js";
import { readRule } from "./rule.js";
import { checkTest, takeTestCodes, testId } from "./testvote.js";
import { decode, plainText, u16, u32 } from "./wire.js";

/** @typedef {import("./wire.js").Reader} Reader */
/**
 * @typedef {object} Office
 * @property {number} index
 * @property {string} id
 * @property {number} parent
 * @property {Office[]} children
 * @property {Office[]} path The office and its ancestors.
 * @property {Buffer[]} replicas
 * @property {Buffer[]} doors No signature of one counts.
 * @property {import("./amendments.js").Amendment[]} [amendments] The keys that its servers got later.
 * @property {import("./cutoffs.js").SealsCutoff} [cutoff] What its replaced keys had sealed.
 * @property {Buffer[]} officials
 * @property {{office: number, replica: number}[]} relays
 * @property {{size: number, root: Buffer}} [roll]
 * @property {number} reserve The keys on its roll after those of the electorate.
 * @property {number} testCodes The keys at the end of its roll, or of those beneath it, that can vote only in the test.
 * @property {{id: string, name: string, voters: number}[]} places The others that it counts.
 * @property {Buffer} [townsHash] Of its commitments to each key's town, at a shared box from version 6 on.
 * @property {number} electorate A referendum has its own: see electorateOf.
 * @property {import("./classes.js").Cohort[]} cohorts
 * @property {import("./classes.js").Section[]} sections
 * @property {number} paper Those of its roll who vote on paper from the start.
 * @property {number[]} keepers Empty before version 5.
 * @property {boolean} keepersRecord Whether all six keepers are its recorders.
 * @property {number[]} holders Empty before version 5: see holdersOf.
 */
/**
 * @typedef {object} Referendum
 * @property {number} index
 * @property {string} id
 * @property {string} question
 * @property {Office} district
 * @property {string[]} options
 * @property {number} opens
 * @property {number} closes
 * @property {number} paperCloses Zero if the manifest does not say.
 * @property {boolean} firm Whether last call is the law's deadline.
 * @property {number} paperDeadline Zero if the manifest does not say.
 * @property {import("./rule.js").Rule} rule
 * @property {number[]} classes
 * @property {number[]} places
 * @property {boolean} isTest
 */
/** @typedef {{version: number, hash: Buffer, organiser: Buffer, boards: Map<Office, import("./board.js").Board>, replaces?: Buffer, paperFloor: number, groups: import("./groups.js").Group[], batch: number, floor: number, largest: number, lastCall: number, overtime: number, lodging: boolean, top: Office, offices: Office[], byId: Map<string, Office>, referenda: Referendum[]}} Manifest */

const largestBatch = 200;
const noParent = 0xffff;
const idPattern = /^[A-Za-z0-9][\w-]{0,31}$/;
const day = 24 * 3600 * 1000;

/**
 * Whether an office is another, or lies beneath it.
 * @param {Office} office
 * @param {Office} other
 */
export const within = (office, other) => office.path.includes(other);

/**
 * The referenda that an office holds. Their places in this list are its lanes.
 * @param {{referenda: Referendum[]}} m
 * @param {Office} office
 */
export const lanesOf = (m, office) => m.referenda.filter(({ district }) => within(office, district));

/** @type {typeof lanesOf} The same without any test, which has the last lane. */
export const questionsOf = (m, office) => lanesOf(m, office).filter(({ isTest }) => !isTest);

/**
 * @param {Manifest} m
 * @param {Office} office
 */
export function holdersOf({ version, offices }, office) {
  if (version >= 5) return office.holders.map((holder) => offices[holder]);
  const spread = [1, 2, 3].map((k) => offices[(office.index + Math.floor((k * offices.length) / 4)) % offices.length]);
  return [...new Set(spread)].filter((holder) => holder !== office);
}

/**
 * The offices that record a town's batches and closings: its six keepers if the manifest says so, and otherwise its holders.
 * @param {Manifest} m
 * @param {Office} office
 */
export const recordersOf = (m, office) => (office.keepersRecord ? office.keepers.map((keeper) => m.offices[keeper]) : holdersOf(m, office));

/** @param {Manifest} m It gives the version of its runs' transcripts and evidence. */
export const runVersionOf = (m) => Math.min(Math.max(1, m.version - 1), 3);

/**
 * @param {Buffer} file
 * @returns {Manifest}
 */
export function parseManifest(file) {
  must(file.length <= 32 << 20, "the file is too large");
  return decode(file, (r) => {
    const version = r.version("referendum manifest\n", 7);
    plainText(r.bytes(), 200);
    const organiser = r.take(32);
    const mixing = readMixing(r, version);
    const { replaces, paperFloor, classes, groups } = version >= 5 ? readRestOfHead(r) : { replaces: undefined, paperFloor: mixing.floor, classes: 0, groups: [] };
    if (version >= 6) readWebAddress(r);
    const repeated = version >= 6 ? readEarlierVotes(r, replaces) : [];
    must(version < 7 || r.u8() < 16, "it has an unknown waiver");
    const records = [r.since(0)];
    const offices = readRecords(r, records, () => readOffice(r, version));
    const top = linkTree(offices);
    const referenda = readRecords(r, records, () => readReferendum(r, offices, version)).map((referendum, index) => ({ ...referendum, index }));
    checkReferenda(referenda, offices);
    must(repeated.every((as) => referenda.some(({ id, isTest }) => id === as && !isTest)), "an earlier question is repeated as one that this vote lacks");
    linkGroups(groups, referenda);
    checkTest(referenda, top, groups, mixing.overtime, records[records.length - 1], version);
    for (const office of offices) office.sections = about(`office ${office.id}`, () => sectionsOf(office, questionsOf({ referenda }, office), classes));
    for (const referendum of referenda.filter(({ isTest }) => !isTest)) about(`referendum ${referendum.id}`, () => checkFranchise(referendum, classes));
    if (version >= 5) {
      for (const office of offices) about(`office ${office.id}`, () => checkKeepers(office, offices, version));
      must(r.take(32).equals(rootOfRecords(records, offices, referenda, classes)) && r.u8() === 0xff, "its root is not that of its records");
    }
    const message = digest(sha256(r.since(0)), "manifest");
    must(signed(organiser, message, r.take(64)), "the organiser's signature is false");
    return { version, hash: sha256(file), organiser, boards: new Map(), replaces, paperFloor, groups, ...mixing, top, offices, byId: new Map(offices.map((o) => [o.id, o])), referenda };
  });
}

/**
 * Reads the votes that a manifest follows or corrects, and gives the ids under which it repeats their questions.
 * @param {Reader} r
 * @param {Buffer} [replaces]
 */
function readEarlierVotes(r, replaces) {
  const [repeated, finished] = [1, 3];
  const votes = r.list(() => ({ hash: r.take(32), questions: r.list(() => ({ id: readId(r), fate: r.u8(), as: r.bytes().toString("latin1") })) }));
  must(replaces ? between(votes.length, 1, 64) && votes[0].hash.equals(replaces) : votes.length <= 1, "its earlier votes are not those that it follows or corrects");
  must(distinct([Buffer.alloc(32), ...votes.map(({ hash }) => hash)].map((hash) => hash.toString("hex"))), "an earlier vote has no hash of its own");
  for (const { questions } of votes) {
    must(questions.length <= 10000 && distinct(questions.map(({ id }) => id)), "an earlier vote's questions are too many, or one has two fates");
    must(questions.every(({ fate, as }) => (fate === repeated ? replaces : between(fate, repeated, finished) && as === "")), "the fate of an earlier question is malformed");
  }
  return votes.flatMap(({ questions }) => questions.filter(({ fate }) => fate === repeated).map(({ as }) => as));
}

/**
 * Reads a list, and adds the bytes of each item to the records.
 * @template T
 * @param {Reader} r
 * @param {Buffer[]} records
 * @param {() => T} read
 */
function readRecords(r, records, read) {
  return r.list(() => {
    const start = r.offset;
    const item = read();
    records.push(r.since(start));
    return item;
  });
}

/**
 * The root against which a voter's device checks its office's part.
 * @param {Buffer[]} records The head, the offices and the referenda, as they stand in the file.
 * @param {Office[]} offices
 * @param {Referendum[]} referenda
 * @param {number} classes
 */
function rootOfRecords(records, offices, referenda, classes) {
  const cat = (/** @type {Buffer[]} */ ...parts) => Buffer.concat(parts);
  const u64 = (/** @type {number} */ n) => cat(u32(Math.floor(n / 2 ** 32)), u32(n % 2 ** 32));
  const indexes = (/** @type {{index: number}[]} */ items) => cat(u32(items.length), ...items.map(({ index }) => u16(index)));
  /** @type {(office: Office, index: number) => number} */
  const inClass = (office, index) => sum([...office.cohorts.map((c) => (c.class === index ? c.voters : 0)), ...office.children.map((child) => inClass(child, index))]);
  const derived = (/** @type {Office} */ office) =>
    cat(u64(office.electorate), indexes(office.children), indexes(lanesOf({ referenda }, office)), ...times(classes, (i) => u64(inClass(office, i))));
  return rootOf([
    cat(records[0], u32(offices.length), u32(referenda.length)),
    ...offices.map((office) => cat(records[1 + office.index], derived(office))),
    ...records.slice(1 + offices.length),
  ]);
}

/**
 * @param {Reader} r
 * @param {string} what The list has its place in the format, but must be empty.
 */
const readReserved = (r, what) => must(r.u32() === 0, `it has ${what}, which this verifier does not support`);

/**
 * Checks the time zone, and gives the hash of the manifest that this one replaces, if any, the floor for paper, and the number of classes.
 * @param {Reader} r
 */
function readRestOfHead(r) {
  const zoneName = /^[\w/+-]{1,64}$/;
  const name = r.bytes().toString("latin1");
  const starts = r.list(() => {
    const [from, offset] = [r.take(8).readBigInt64BE(), r.take(4).readInt32BE()];
    must(zoneName.test(r.bytes().toString("latin1")) && Math.abs(offset) * 1000 < day, "a period of the time zone is malformed");
    return from;
  });
  must(starts.length === 0 ? name === "" : zoneName.test(name), "the time zone is malformed");
  must(starts.length <= 1024 && starts.every((from, i) => i === 0 || from > starts[i - 1]), "the time zone's periods are too many, or out of order");
  const replaces = r.take(32);
  const paperFloor = r.u16();
  must(between(paperFloor, 1, 1000), "the floor for paper is out of range");
  const classes = r.list(() => ({ id: readId(r), name: plainText(r.bytes(), 200), number: readNumber(r) }));
  must(classes.length <= 16 && distinct(classes.map(folded)), "the classes are too many, or two fold alike");
  const groups = r.list(() => ({ id: readId(r), first: r.u16() }));
  must(distinct(groups.map(folded)), "two groups fold alike");
  return { replaces: replaces.some((byte) => byte !== 0) ? replaces : undefined, paperFloor, classes: classes.length, groups };
}

/**
 * @param {Office} office
 * @param {Office[]} offices
 * @param {number} version
 */
function checkKeepers({ index, parent, children, keepers, holders }, offices, version) {
  const least = Math.min(3, offices.length - 1);
  must(between(keepers.length, least, version >= 6 ? 6 : 4) && distinct(keepers), "its keepers are too few or too many, or one stands twice");
  must(keepers.every((keeper) => keeper !== index && keeper < offices.length), "a keeper is no other office");
  must(parent === noParent || keepers.includes(parent), "its parent is not among its keepers");
  if (children.length > 0) return;
  must(holders.length === least && distinct(holders), "its holders are too few or too many, or one stands twice");
  must(holders.every((holder) => keepers.includes(holder)), "a holder is not among its keepers");
}

/**
 * Checks the mixing rules, and gives the bounds of a batch.
 * @param {Reader} r
 * @param {number} version
 */
function readMixing(r, version) {
  const [batch, floor, patience, lastCall] = [r.u16(), r.u16(), r.u32(), r.u32()];
  must(between(floor, 20, batch) && batch <= largestBatch, "the floor or the batch is out of range");
  must(between(patience, 1, day) && between(lastCall, 1, day), "the patience or the last call is out of range");
  const overtime = version < 3 ? 0 : r.u32();
  must(version < 3 || between(overtime, 1, day), "the overtime is out of range");
  const least = Math.min(Math.max(batch, Math.floor(2.5 * floor)), largestBatch);
  const largest = version < 4 ? largestBatch : r.u16();
  must(between(largest, least, largestBatch), "the largest batch is out of range");
  return { batch, floor, largest, lastCall, overtime, lodging: version >= 5 };
}

/**
 * An id is safe as a file name, since it has neither a dot nor a slash.
 * @param {Reader} r
 */
function readId(r) {
  const id = r.bytes().toString("latin1");
  must(idPattern.test(id), "an id is malformed");
  return id;
}

/** @param {Reader} r */
function readNumber(r) {
  const number = r.bytes().toString("latin1");
  must(number === "" || idPattern.test(number), "an official number is malformed");
  return number;
}

/** @param {Reader} r No recount uses the address. */
function readWebAddress(r) {
  const address = r.bytes().toString("latin1");
  must(address.length <= 200 && /^(https?:\/\/[\w.~/:[\]-]+)?$/.test(address), "a web address is malformed");
}

/** @param {{id: string}} named */
const folded = ({ id }) => id.toUpperCase().replace(/[-_]/g, "");

/** @param {Reader} r */
export function readReplica(r) {
  const [, port] = /^(?:[A-Za-z0-9.-]{1,253}|\[[0-9A-Fa-f:.]{1,45}\]):([1-9]\d*)$/.exec(r.bytes().toString("latin1")) ?? [];
  must(Number(port) <= 65535, "an address is malformed");
  return r.take(32);
}

/**
 * @param {Reader} r
 * @param {number} version
 * @returns {Office} with what the tree gives left empty
 */
function readOffice(r, version) {
  const id = readId(r);
  plainText(r.bytes(), 200);
  const parent = r.u16();
  const replicas = r.list(readReplica);
  const officials = r.list(() => r.take(32));
  must(version < 4 || r.take(32).some((byte) => byte !== 0), "an exchange key is zero");
  if (version >= 5) readNumber(r);
  if (version >= 5) readReserved(r, "root keys of replicas");
  const keepers = version >= 5 ? r.list(() => r.u16()) : [];
  const operator = version >= 7 ? r.bytes() : Buffer.alloc(0);
  if (operator.length > 0) plainText(operator, 200);
  const relays = r.list(() => ({ office: r.u16(), replica: r.u8() }));
  const roll = relays.length > 0 ? { size: r.u32(), root: r.take(32) } : undefined;
  must(!roll || r.take(32).some((byte) => byte !== 0), "a gateway key is zero");
  if (roll && version >= 4) r.u64(); // The register tells only officials something.
  const doors = roll && version >= 4 ? r.list(readReplica) : [];
  must(doors.length <= 27, "an office has too many doors");
  const reserve = roll && version >= 3 ? r.u32() : 0;
  const places = roll && version >= 3 ? readPlaces(r, version, roll.size) : [];
  const joinedRoots = roll && version >= 5 ? r.list(() => r.take(32)) : [];
  const paper = roll && version >= 5 ? r.u32() : 0;
  must(paper <= (roll?.size ?? 0), "more voters are on paper than a roll has");
  const holders = roll && version >= 5 ? r.list(() => r.u16()) : [];
  const cohorts = roll && version >= 5 ? r.list(() => ({ place: r.u8(), class: r.u8(), voters: r.u32(), reserve: r.u32(), paper: r.u32() })) : [];
  const townsHash = version >= 6 && places.length > 0 ? r.take(32) : undefined;
  if (roll && version >= 6) readWebAddress(r);
  const whoRecords = roll && version >= 6 && keepers.length === 6 ? r.u8() : 0;
  must(whoRecords <= 1, "an office's recorders are neither its holders nor its keepers");
  const testCodes = takeTestCodes(cohorts);
  // Only officials have the rolls from before they were joined, so only the number of their roots can be checked.
  must(version < 5 || joinedRoots.length === (places.length + cohorts.length + testCodes > 0 ? 1 + places.length : 0), "the roots of a box do not fit its places");
  return { index: 0, id, parent, children: [], path: [], replicas, doors, officials, relays, roll, reserve, testCodes, places, townsHash, electorate: 0, keepers, keepersRecord: whoRecords === 1, holders, paper, cohorts, sections: [] };
}

/**
 * @param {Reader} r
 * @param {number} version
 * @param {number} rollSize
 */
function readPlaces(r, version, rollSize) {
  const places = r.list(() => ({ id: readId(r), name: plainText(r.bytes(), 200), voters: r.u32(), number: version >= 5 ? readNumber(r) : "" }));
  must(places.length <= 32, "an office counts too many places");
  must(places.reduce((sum, place) => sum + place.voters, 0) <= rollSize, "places have more voters than their office's roll");
  return places;
}

/**
 * Fills in what follows from the parents, and gives the office at the top.
 * @param {Office[]} offices
 */
function linkTree(offices) {
  must(offices.length <= 20000, "there are too many offices");
  const tops = offices.filter((o) => o.parent === noParent);
  must(tops.length === 1, "there is not exactly one office at the top");
  must(distinct(offices.flatMap((o) => [o, ...o.places].map(folded))), "two ids of offices or places fold alike");
  must(distinct(offices.flatMap((o) => [...o.replicas, ...o.doors])), "a replica's key stands twice");
  for (const [index, office] of offices.entries()) {
    office.index = index;
    for (let at = index; at !== noParent; at = offices[at].parent) {
      must(offices[at] && office.path.length < 32, `office ${office.id} is not within 32 levels of the top`);
      office.path.push(offices[at]);
      offices[at].electorate += office.roll?.size ?? 0;
      if (office.roll && at !== index) offices[at].testCodes += office.testCodes;
    }
    office.path[1]?.children.push(office);
  }
  for (const office of offices) about(`office ${office.id}`, () => checkOffice(office, offices));
  return tops[0];
}

/**
 * @param {Office} office
 * @param {Office[]} offices
 */
function checkOffice({ index, replicas, officials, children, relays, electorate, reserve, testCodes }, offices) {
  must([3, 5].includes(replicas.length), "it has neither 3 nor 5 replicas");
  must(officials.length <= 16 && distinct(officials), "its officials are too many, or one stands twice");
  if (children.length > 0) {
    must(officials.length >= 2 && relays.length === 0, "a parent needs two officials and no relays");
    return;
  }
  must(between(relays.length, 3, 32), "it has not 3 to 32 relays");
  must(distinct(relays.map((relay) => `${relay.office}/${relay.replica}`)), "a relay stands twice");
  for (const { office, replica } of relays) {
    must(office !== index && offices[office]?.replicas[replica], "a relay is not a replica of another office");
  }
  must(electorate + reserve + testCodes <= 2 ** 25, "its roll is too large");
}

/**
 * @param {Reader} r
 * @param {Office[]} offices
 * @param {number} version
 */
function readReferendum(r, offices, version) {
  const id = readId(r);
  return about(`referendum ${id}`, () => {
    const question = readQuestion(r, version);
    const district = offices[r.u16()];
    must(district, "its district is no office");
    const options = readOptions(r);
    const [opens, closes] = [r.u64(), r.u64()];
    must(opens < closes && closes < Date.UTC(2200, 0), "its times are out of order or range");
    const rule = readRule(r, version, offices, district, options.length);
    const terms = version >= 5 ? readTerms(r, Number(closes)) : { paperCloses: 0, classes: [], places: [], isTest: false };
    const deadlines = version >= 7 ? readDeadlines(r, Number(opens), terms.paperCloses) : { firm: false, paperDeadline: 0 };
    if (version >= 3) checkTranslations(r, version, options.length);
    return { id, question, district, options, opens: Number(opens), closes: Number(closes), rule, ...terms, ...deadlines };
  });
}

/**
 * Reads until when voters may come. No recount depends on that.
 * @param {Reader} r
 * @param {number} opens
 * @param {number} paperCloses
 */
function readDeadlines(r, opens, paperCloses) {
  const [firm, paperDeadline] = [r.u8(), Number(r.u64())];
  must(firm <= 1, "its deadline is neither firm nor not");
  must(paperDeadline === 0 || (opens < paperDeadline && paperDeadline < paperCloses), "its deadline for paper is too early or too late");
  return { firm: firm === 1, paperDeadline };
}

/**
 * Reads when the paper polls close and who may vote, and checks what only exports use.
 * @param {Reader} r
 * @param {number} closes
 */
function readTerms(r, closes) {
  const paperCloses = Number(r.u64());
  must(paperCloses === 0 || between(paperCloses, closes, Date.UTC(2200, 0) - 1), "its paper polls close too early or too late");
  const [classes, places] = [r.list(() => r.u16()), r.list(() => r.u16())];
  readNumber(r);
  const level = r.bytes().toString("latin1");
  must(["", "federal", "regional", "provincial", "municipal", testId].includes(level), "its level is unknown");
  return { paperCloses, classes, places, isTest: level === testId };
}

/**
 * @param {Reader} r
 * @param {number} version
 */
function readQuestion(r, version) {
  const data = r.bytes();
  must(data.length <= 4000, "a question is too long");
  const paragraphs = version < 3 ? [data] : data.toString("latin1").split("\n\n").map((part) => Buffer.from(part, "latin1"));
  return paragraphs.map((paragraph) => plainText(paragraph, 4000)).join("\n\n");
}

/** @param {Reader} r */
function readOptions(r) {
  const options = r.list(() => plainText(r.bytes(), 200));
  must(between(options.length, 2, 32), "it has not 2 to 32 options");
  must(differByMoreThanCase(options), "two options differ only by case");
  return options;
}

/**
 * @param {Reader} r
 * @param {number} version
 * @param {number} options
 */
function checkTranslations(r, version, options) {
  const own = r.bytes().toString("latin1");
  const others = r.list(() => {
    const language = r.bytes().toString("latin1");
    readQuestion(r, version);
    must(readOptions(r).length === options, "a translation has another number of options");
    return language;
  });
  if (own === "" && others.length === 0) return;
  const languages = [own, ...others];
  must(languages.every((tag) => tag.length <= 35 && /^[a-z0-9]{1,8}(-[a-z0-9]{1,8})*$/i.test(tag)), "a language is malformed");
  must(others.length <= 32 && distinct(languages.map((tag) => tag.toUpperCase())), "its translations are too many, or a language stands twice");
}

/**
 * Unicode's simple case folding is to be had only from a pattern with the flags i and u.
 * @param {string[]} texts
 */
function differByMoreThanCase(texts) {
  return texts.every((text, i) => {
    const pattern = new RegExp(`^${text.replace(/[\\^$.*+?()[\]{}|]/g, "\\$&")}$`, "iu");
    return !texts.slice(0, i).some((earlier) => pattern.test(earlier));
  });
}

/**
 * @param {Referendum[]} referenda
 * @param {Office[]} offices
 */
function checkReferenda(referenda, offices) {
  must(between(referenda.length, 1, 10000), "there are not 1 to 10,000 referenda");
  must(distinct(referenda.map(folded)), "two referenda's ids fold alike");
  const held = offices.map(() => 0);
  for (const { district } of referenda) held[district.index]++;
  for (const { id, path } of offices) {
    must(path.reduce((n, above) => n + held[above.index], 0) <= 32, `office ${id} takes part in too many referenda`);
  }
}
