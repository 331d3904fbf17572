// A referendum's rule of decision, as the manifest gives it: "Referendum" in docs/manifest.md.
import { must } from "./fault.js";
import { ascending, between, times } from "./lists.js";

/** @typedef {import("./manifest.js").Office} Office */
/** @typedef {import("./wire.js").Reader} Reader */
/** @typedef {{n: number, d: number, exceed: boolean}} Share */
/** @typedef {{majority: Share, quorum: Share, areaMajority: Share, areas: {office: Office, weight: number}[]}} Thresholds */
/** @typedef {Thresholds & {proposal: number, blanks: number[], plurality: boolean, sides: number[], tieBreak?: boolean}} Rule Its sides are one option for each side. */

const none = { n: 0, d: 0, exceed: false };
const moreThanHalf = { n: 1, d: 2, exceed: true };
const kinds = { majority: 0, quorum: 1, doubleMajority: 2 };

/**
 * @param {Reader} r
 * @param {number} version of the manifest
 * @param {Office[]} offices
 * @param {Office} district
 * @param {number} options
 * @returns {Rule}
 */
export function readRule(r, version, offices, district, options) {
  const kind = version < 4 ? r.u8() : undefined;
  const [proposal, blanks] = [r.u8(), r.list(() => r.u8())];
  must(ascending(blanks) && blanks.every((blank) => blank < options), "its blank options are malformed");
  const plurality = version >= 6 && proposal === 0xff;
  must((proposal < options || plurality) && !blanks.includes(proposal), "its proposal is blank or no option");
  must(options - blanks.length >= 2, "no option stands against the proposal");
  const thresholds = kind === undefined ? readThresholds(r, offices, district) : thresholdsOf(kind, r.u8(), district);
  const { majority: { n, d, exceed }, areas } = thresholds;
  must(!plurality || (n === 1 && d === 2 && exceed && areas.length === 0), "a plurality asks for a majority or for areas");
  const others = times(options, (option) => option).filter((option) => option !== proposal && !blanks.includes(option));
  return { proposal, blanks, plurality, sides: plurality ? others : [others[0], proposal], ...thresholds };
}

/**
 * @param {Reader} r
 * @param {Office[]} offices
 * @param {Office} district
 * @returns {Thresholds}
 */
function readThresholds(r, offices, district) {
  const [majority, quorum, areaMajority] = [readShare(r), readShare(r), readShare(r)];
  const areas = r.list(() => ({ office: offices[r.u16()], weight: r.u32() }));
  must(majority.d > 0, "it has no majority");
  must(areaMajority.d > 0 === areas.length > 0, "it has areas without an area majority, or the reverse");
  for (const { office, weight } of areas) {
    must(office?.path.slice(1).includes(district), "an area does not lie beneath the district");
    must(between(weight, 1, 2 ** 25), "an area's weight is out of range");
  }
  must(ascending(areas.map(({ office }) => office.index)), "its areas are out of order");
  const all = new Set(areas.map(({ office }) => office));
  for (const { children, path } of areas.length > 0 ? offices : []) {
    if (children.length > 0 || !path.includes(district)) continue;
    must(path.filter((above) => all.has(above)).length === 1, `office ${path[0].id} does not lie in exactly one area`);
  }
  return { majority, quorum, areaMajority, areas };
}

/** @param {Reader} r */
function readShare(r) {
  const [n, d, exceed] = [r.u32(), r.u32(), r.flag()];
  must(d === 0 ? n === 0 && !exceed : d <= 1e6 && between(n, 1, exceed ? d - 1 : d), "a share is nothing, or cannot be met");
  return { n, d, exceed };
}

/**
 * What a kind of rule meant before version 4.
 * @param {number} kind
 * @param {number} percent
 * @param {Office} district
 * @returns {Thresholds}
 */
function thresholdsOf(kind, percent, district) {
  must(Object.values(kinds).includes(kind), "its rule is unknown");
  must(kind === kinds.quorum ? between(percent, 1, 100) : percent === 0, "its percent does not fit its rule");
  const double = kind === kinds.doubleMajority;
  must(!double || district.children.length > 0, "a double majority needs children");
  return {
    majority: moreThanHalf,
    quorum: percent > 0 ? { n: percent, d: 100, exceed: false } : none,
    areaMajority: double ? moreThanHalf : none,
    areas: double ? district.children.map((office) => ({ office, weight: 1 })) : [],
  };
}
