// The menu of languages, and how questions and progress are put in the reader's.

import { button, element, paragraph, part } from "./dom.js";
import { explain, language, setLanguage, text } from "./language.js";
import settings from "./settings.js";
import { recall, remember } from "./storage.js";

/** @type {Record<string, Wording>} by language and referendum */
const wordings = {};

/**
 * Takes the language last chosen in this browser, or that in the address, or else the
 * browser's best, and offers the rest.
 * @param {() => void} onChange
 */
export function offerLanguages(onChange) {
  /** @param {string} wanted */
  const speak = (wanted) => {
    setLanguage(wanted);
    document.documentElement.lang = settings.texts[language]["language.name"] ? language : "en";
    document.documentElement.dir = text("language.direction");
    document.title = text("code.title"); // the browser's history shows it, so it never says how far a voter got
    part("languages").ariaLabel = text("language.menu");
    part("languages").replaceChildren(...Object.keys(settings.texts).map((tag) => {
      const offer = button(`language-${tag}`, nameOf(tag), () => {
        speak(tag);
        onChange();
        remember("local", "language", tag);
      });
      offer.lang = tag;
      offer.ariaCurrent = tag === language ? "true" : null;
      return offer;
    }));
  };
  const wishes = [recall("local", "language"), location.hash.slice(1), ...navigator.languages].flatMap((tag) => [tag, tag.split("-")[0]]);
  speak(wishes.find((tag) => Object.hasOwn(settings.texts, tag)) ?? "en");
}

/** @param {string} tag */
function nameOf(tag) {
  return settings.texts[tag]["language.name"] ?? new Intl.DisplayNames([tag], { type: "language" }).of(tag) ?? tag;
}

/** @param {number} referendum */
export function wordingOf(referendum) {
  const wording = (wordings[`${language} ${referendum}`] ??= (globalThis.checkingClient ?? referendumClient).wording(referendum, [language, ...navigator.languages]));
  return wording.role === "test" ? { ...wording, language, paragraphs: [text("test.question")] } : wording;
}

/** @param {Wording} wording It says what part a question has in its group, if it is in one. */
export function roleOf({ role }) {
  return role !== "" && paragraph(text(`role.${role}`), "quiet");
}

/**
 * The attributes of an element that holds words of the manifest.
 * @param {Wording} wording
 * @returns {Record<string, string>}
 */
export function inLanguage({ language: lang }) {
  return { dir: "auto", lang };
}

/**
 * A card that begins with a question.
 * @param {number} referendum
 * @param {number | undefined} choice is shown, if given
 * @param {import("./dom.js").Child[]} children
 */
export function questionCard(referendum, choice, ...children) {
  const wording = wordingOf(referendum);
  const option = choice === undefined ? undefined : wording.options[choice];
  return element("section", { class: "card" },
    element("h2", inLanguage(wording), wording.paragraphs[0]),
    roleOf(wording),
    ...wording.paragraphs.slice(1).map((words) => element("p", { ...inLanguage(wording), class: "quiet" }, words)),
    choice !== undefined && element("p", {}, option ? text("review.choice", { option }) : text("review.skipped")),
    ...children);
}

/** @param {Question} question */
export function hoursOf({ hours, opens, lastCall, closes }) {
  return text(`hours.${hours}`, { opens: new Date(opens), lastCall: new Date(lastCall), closes: new Date(closes) });
}

/** A clock that is wrong by less misleads nobody about last call. */
const harmlessSkewMs = 30_000;

/** @param {number} skew how far the office's clock is ahead of this device's */
export function clockWarning(skew) {
  const minute = Math.round((Date.now() + skew) / 60_000) * 60_000;
  return Math.abs(skew) > harmlessSkewMs && paragraph(text("clock", { time: new Date(minute) }), "card notice");
}

/** @param {Node} progress is given the space of its longest words, so that it moves no button as it changes */
export function spaceFor(progress) {
  return element("div", { class: "space", "data-longest": text("wait.blocked") }, progress);
}

/** @param {{ error?: unknown, progress: Progress }} casting */
export function progressOf({ error, progress }) {
  if (error) return explain(error);
  const { stage, count, needed, saved } = progress;
  if (saved > 0 && stage === "queued") return text("wait.rest", { saved });
  if (stage === "queued" && count >= needed) return text("wait.enough", { count });
  return text(`wait.${stage}`, { count, needed });
}
