// The reader's language, and the page's own words in it. Nothing here touches the screen.

import settings from "./settings.js";

export let language = "en";

/** @param {string} tag one of those in the settings */
export function setLanguage(tag) {
  language = tag;
}

/**
 * @param {string} key
 * @param {Record<string, string | number | Date>} values for the {names} in the text
 */
export function text(key, values = {}) {
  return (settings.texts[language][key] ?? settings.texts.en[key] ?? key).replace(/\{(\w+)\}/g, (_, name) => format(values[name] ?? ""));
}

/** @param {string | number | Date} value */
function format(value) {
  const locale = navigator.languages.find((tag) => tag.startsWith(`${language}-`)) ?? language;
  if (!(value instanceof Date)) return typeof value === "number" ? value.toLocaleString(locale) : value;
  return value.toLocaleString(locale, { dateStyle: "medium", timeStyle: value.getSeconds() ? "medium" : "short" });
}

/** Has the browser load what it needs for dates and numbers, while nobody waits for that. */
export function warmTexts() {
  [new Date(), 0].forEach(format);
}

/** @param {unknown} error a Problem, or whatever the browser threw */
export function explain(error) {
  if (error instanceof DOMException && error.name === "SecurityError") return text("problem.storage");
  const { key = "other", detail = String(error) } = /** @type {Partial<Problem>} */ (error ?? {});
  return text(`problem.${key}`, { detail });
}
