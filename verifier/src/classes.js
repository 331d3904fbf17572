// Who may vote on what: "Classes and places" in docs/manifest.md.
import { must } from "./fault.js";
import { ascending, distinct, sum } from "./lists.js";

/** @typedef {import("./manifest.js").Office} Office */
/** @typedef {import("./manifest.js").Referendum} Referendum */
/** @typedef {{voters: number, reserve: number, paper: number}} Headcount */
/** @typedef {Headcount & {place: number, class: number}} Cohort */
/** @typedef {Headcount & {referenda: Referendum[]}} Section */

/** @type {(referendum: Referendum, cohort: Cohort) => boolean} */
const admits = ({ classes, places }, cohort) => (classes.length === 0 || classes.includes(cohort.class)) && (places.length === 0 || places.includes(cohort.place));

/** @type {(cohorts: Cohort[]) => Headcount} */
const headcountOf = (cohorts) => ({
  voters: sum(cohorts.map(({ voters }) => voters)),
  reserve: sum(cohorts.map(({ reserve }) => reserve)),
  paper: sum(cohorts.map(({ paper }) => paper)),
});

/** @type {(referendum: Referendum, office: Office) => Section[]} */
const sectionsIn = (referendum, office) => office.sections.filter((section) => section.referenda.includes(referendum));

/**
 * The voters at or beneath an office who may vote in a referendum that it takes part in.
 * @param {Referendum} referendum
 * @param {Office} office
 * @returns {number}
 */
export function electorateOf(referendum, office) {
  if (referendum.isTest) return office.testCodes;
  if (referendum.classes.length + referendum.places.length === 0) return office.electorate;
  return sum(sectionsIn(referendum, office).map(({ voters }) => voters)) + sum(office.children.map((child) => electorateOf(referendum, child)));
}

/**
 * The same for one town of a municipal office, whose own is place 0.
 * @param {Referendum} referendum
 * @param {Office} office
 * @param {number} place
 */
export function townElectorateOf(referendum, { cohorts, places, electorate }, place) {
  if (referendum.isTest) return 0;
  if (cohorts.length > 0) return headcountOf(cohorts.filter((cohort) => cohort.place === place && admits(referendum, cohort))).voters;
  return place > 0 ? places[place - 1].voters : electorate - sum(places.map(({ voters }) => voters));
}

/** @type {(referendum: Referendum, office: Office, place: number) => number} The spares that can give a newcomer to a town a vote in it. */
export const townReserveOf = (referendum, { cohorts, reserve }, place) => {
  if (referendum.isTest) return 0;
  return cohorts.length > 0 ? headcountOf(cohorts.filter((cohort) => cohort.place === place && admits(referendum, cohort))).reserve : reserve;
};

/** @type {(referendum: Referendum, office: Office) => number} Those of a municipal office's electorate in it who have paper keys. */
export const paperKeysOf = (referendum, office) => sum(sectionsIn(referendum, office).map(({ paper }) => paper));

/**
 * The section of the key at an index of an office's roll, the reserve included.
 * @param {Office} office
 * @param {number} index
 */
export function sectionAt(office, index) {
  let end = 0;
  for (const part of /** @type {const} */ (["voters", "reserve"])) {
    for (const section of office.sections) {
      end += section[part];
      if (index < end) return section;
    }
  }
  return undefined;
}

/** @type {(referendum: Referendum, office: Office, index: number) => boolean} Whether the key at a roll index is of a class and place that vote in it. */
export const mayVote = (referendum, office, index) => sectionAt(office, index)?.referenda.includes(referendum) ?? false;

/**
 * Checks an office's cohorts, and gives the sections of its roll. A roll without cohorts has one.
 * @param {Office} office
 * @param {Referendum[]} lanes
 * @param {number} classes How many the manifest has.
 * @returns {Section[]}
 */
export function sectionsOf(office, lanes, classes) {
  const needed = office.roll !== undefined && (classes > 0 || lanes.some(({ places }) => places.length > 0));
  must(needed === office.cohorts.length > 0, "it lacks cohorts, or has them for no reason");
  if (!office.roll) return [];
  if (!needed) return [{ referenda: lanes, voters: office.electorate, reserve: office.reserve, paper: office.paper }];
  checkCohorts(office, classes);
  const lanesOf = (/** @type {Cohort} */ cohort) => sum(lanes.map((referendum, lane) => (admits(referendum, cohort) ? 2 ** lane : 0)));
  return [...new Set(office.cohorts.map(lanesOf))]
    .sort((a, b) => a - b)
    .map((value) => office.cohorts.filter((cohort) => lanesOf(cohort) === value))
    .map((cohorts) => ({ referenda: lanes.filter((referendum) => admits(referendum, cohorts[0])), ...headcountOf(cohorts) }));
}

/**
 * @param {Office} office
 * @param {number} classes
 */
function checkCohorts({ cohorts, places, electorate, reserve, paper }, classes) {
  must(cohorts.every((c) => c.place <= places.length && c.class < Math.max(classes, 1) && c.paper <= c.voters), "a cohort is malformed");
  must(distinct(cohorts.map((c) => `${c.place}/${c.class}`)), "a cohort stands twice");
  const all = headcountOf(cohorts);
  must(all.voters === electorate && all.reserve === reserve && all.paper === paper, "its cohorts do not add up to its roll");
  must(places.every(({ voters }, i) => headcountOf(cohorts.filter((c) => c.place === i + 1)).voters === voters), "its cohorts do not add up to its places");
}

/**
 * @param {Referendum} referendum
 * @param {number} classCount
 */
export function checkFranchise(referendum, classCount) {
  const { classes, places, district, rule } = referendum;
  must(ascending(classes) && classes.every((c) => c < classCount) && (classes.length > 0 || classCount === 0), "its classes are not some of the manifest's");
  must(ascending(places) && places.every((p) => p <= district.places.length) && places.length <= district.places.length, "its places are not some of its district's");
  if (classes.length + places.length === 0) return;
  for (const office of [district, ...rule.areas.map((area) => area.office)]) must(electorateOf(referendum, office) > 0, `nobody in ${office.id} may vote on it`);
}
