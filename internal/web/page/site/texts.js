import { element, part } from "./dom.js";

let language = "en";
/** @type {Record<string, string>} */
let texts = {};

/**
 * Takes the language in the address, or else the browser's best, and offers the rest.
 * @param {Settings["texts"]} all
 */
export function chooseLanguage(all) {
  const wishes = [location.hash.slice(1), ...navigator.languages].flatMap((tag) => [tag, tag.split("-")[0]]);
  language = wishes.find((tag) => Object.hasOwn(all, tag)) ?? "en";
  texts = all[language];
  document.documentElement.lang = language;
  document.documentElement.dir = text("language.direction");
  part("languages").ariaLabel = text("language.menu");
  part("languages").replaceChildren(...Object.keys(all).map((tag) =>
    element("a", { href: `#${tag}`, lang: tag, ...(tag === language && { "aria-current": "true" }) }, all[tag]["language.name"])));
  addEventListener("hashchange", () => location.reload());
}

/**
 * @param {string} key
 * @param {Record<string, string | number | Date>} values for the {names} in the text
 */
export function text(key, values = {}) {
  return (texts[key] ?? key).replace(/\{(\w+)\}/g, (_, name) => format(values[name] ?? ""));
}

/** @param {string | number | Date} value */
function format(value) {
  if (value instanceof Date) return value.toLocaleString(language, { dateStyle: "medium", timeStyle: "short" });
  return typeof value === "number" ? value.toLocaleString(language) : value;
}

/** @param {unknown} error a Problem, or whatever the browser threw */
export function explain(error) {
  const { key = "other", detail = String(error) } = /** @type {Partial<Problem>} */ (error ?? {});
  return `problem.${key}` in texts ? text(`problem.${key}`, { detail }) : detail;
}
