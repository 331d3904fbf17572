// The manifest: docs/manifest.md.
import { digest, sha256, signed } from "./crypto.js";
import { about, must } from "./fault.js";
import { between, distinct } from "./lists.js";
import { readRule } from "./rule.js";
import { decode, plainText } from "./wire.js";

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
 * @property {Buffer[]} officials
 * @property {{office: number, replica: number}[]} relays
 * @property {{size: number, root: Buffer}} [roll]
 * @property {number} reserve The keys on its roll after those of the electorate.
 * @property {{id: string, name: string, voters: number}[]} places The others that it counts.
 * @property {number} electorate
 */
/** @typedef {{index: number, id: string, question: string, district: Office, options: string[], closes: number, rule: import("./rule.js").Rule}} Referendum */
/** @typedef {{version: number, hash: Buffer, floor: number, largest: number, top: Office, offices: Office[], byId: Map<string, Office>, referenda: Referendum[]}} Manifest */

const largestBatch = 200;
const noParent = 0xffff;
const day = 24 * 3600 * 1000;

/**
 * Whether an office is another, or lies beneath it.
 * @param {Office} office
 * @param {Office} other
 */
export const within = (office, other) => office.path.includes(other);

/**
 * The referenda that an office holds. Their places in this list are its lanes.
 * @param {Manifest} m
 * @param {Office} office
 */
export const lanesOf = (m, office) => m.referenda.filter(({ district }) => within(office, district));

/**
 * @param {Manifest} m
 * @param {Office} office
 */
export function holdersOf({ offices }, office) {
  const spread = [1, 2, 3].map((k) => offices[(office.index + Math.floor((k * offices.length) / 4)) % offices.length]);
  return [...new Set(spread)].filter((holder) => holder !== office);
}

/** @param {Manifest} m It gives the version of its seals, transcripts and evidence. */
export const runVersionOf = (m) => Math.max(1, m.version - 1);

/**
 * @param {Buffer} file
 * @returns {Manifest}
 */
export function parseManifest(file) {
  must(file.length <= 32 << 20, "the file is too large");
  return decode(file, (r) => {
    const version = r.version("referendum manifest\n", 4);
    plainText(r.bytes(), 200);
    const organiser = r.take(32);
    const mixing = readMixing(r, version);
    const offices = r.list(() => readOffice(r, version));
    const top = linkTree(offices);
    const referenda = r.list(() => readReferendum(r, offices, version)).map((referendum, index) => ({ ...referendum, index }));
    checkReferenda(referenda, offices);
    const message = digest(sha256(r.since(0)), "manifest");
    must(signed(organiser, message, r.take(64)), "the organiser's signature is false");
    return { version, hash: sha256(file), ...mixing, top, offices, byId: new Map(offices.map((o) => [o.id, o])), referenda };
  });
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
  must(version < 3 || between(r.u32(), 1, day), "the overtime is out of range");
  const least = Math.min(Math.max(batch, Math.floor(2.5 * floor)), largestBatch);
  const largest = version < 4 ? largestBatch : r.u16();
  must(between(largest, least, largestBatch), "the largest batch is out of range");
  return { floor, largest };
}

/**
 * An id is safe as a file name, since it has neither a dot nor a slash.
 * @param {Reader} r
 */
function readId(r) {
  const id = r.bytes().toString("latin1");
  must(/^[A-Za-z0-9][\w-]{0,31}$/.test(id), "an id is malformed");
  return id;
}

/** @param {{id: string}} named */
const folded = ({ id }) => id.toUpperCase().replace(/[-_]/g, "");

/** @param {Reader} r */
function readReplica(r) {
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
  const relays = r.list(() => ({ office: r.u16(), replica: r.u8() }));
  const roll = relays.length > 0 ? { size: r.u32(), root: r.take(32) } : undefined;
  must(!roll || r.take(32).some((byte) => byte !== 0), "a gateway key is zero");
  if (roll && version >= 4) r.u64(); // The register tells only officials something.
  const doors = roll && version >= 4 ? r.list(readReplica) : [];
  must(doors.length <= 27, "an office has too many doors");
  const reserve = roll && version >= 3 ? r.u32() : 0;
  const places = roll && version >= 3 ? readPlaces(r, roll.size) : [];
  return { index: 0, id, parent, children: [], path: [], replicas, doors, officials, relays, roll, reserve, places, electorate: 0 };
}

/**
 * @param {Reader} r
 * @param {number} rollSize
 */
function readPlaces(r, rollSize) {
  const places = r.list(() => ({ id: readId(r), name: plainText(r.bytes(), 200), voters: r.u32() }));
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
function checkOffice({ index, replicas, officials, children, relays, electorate, reserve }, offices) {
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
  must(electorate + reserve <= 2 ** 25, "its roll is too large");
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
    if (version >= 3) checkTranslations(r, version, options.length);
    return { id, question, district, options, closes: Number(closes), rule };
  });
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
