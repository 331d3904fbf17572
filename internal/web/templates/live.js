// The one script of the results pages and the monitor. It keeps a page up to date without
// reloading it, and shows times in the reader's zone if the vote has none of its own.

const timeout = 30_000;

const language = document.documentElement.lang;
const locale = navigator.languages.find((tag) => `${tag}-`.startsWith(`${language}-`)) ?? (language === "en" ? "en-GB" : language);

/** @param {ParentNode} root */
function localise(root) {
  if (document.documentElement.dataset.zone) return; // the server has given them in that zone
  for (const time of root.querySelectorAll("time")) {
    const at = new Date(time.dateTime);
    time.textContent = at.toLocaleString(locale, {
      weekday: "long", day: "numeric", month: "long", year: "numeric",
      hour: "numeric", minute: "2-digit", second: at.getSeconds() ? "2-digit" : undefined, timeZoneName: "short",
    });
  }
}

/**
 * What a node stands for: its id, or else the office that a link, a row or an item leads to.
 * @param {Node} node
 */
function keyOf(node) {
  if (!(node instanceof Element)) return node.nodeName;
  const link = node.matches("tr, li") ? node.querySelector("a") : node;
  return `${node.nodeName} ${node.id || (link?.getAttribute("href") ?? "")}`;
}

/**
 * Makes a node like a fresh one. Whatever stays is the same node afterwards, so
 * it keeps its focus and its scroll position. Children are matched by their keys,
 * so no link ever turns into another.
 * @param {Node} old
 * @param {Node} fresh
 */
function patch(old, fresh) {
  if (old.isEqualNode(fresh)) return;
  if (!(old instanceof Element && fresh instanceof Element)) {
    old.nodeValue = fresh.nodeValue;
    return;
  }
  for (const name of old.getAttributeNames()) {
    if (name !== "open" && !fresh.hasAttribute(name)) old.removeAttribute(name); // the reader opens a details element
  }
  for (const { name, value } of fresh.attributes) old.setAttribute(name, value);

  /** @type {Map<string, ChildNode[]>} */
  const unused = new Map();
  for (const child of old.childNodes) {
    const alike = unused.get(keyOf(child)) ?? [];
    alike.push(child);
    unused.set(keyOf(child), alike);
  }
  const children = [...fresh.childNodes].map((child) => {
    const kept = unused.get(keyOf(child))?.shift();
    if (kept) patch(kept, child);
    return kept ?? child;
  });
  for (const gone of [...unused.values()].flat()) gone.remove();
  let next = old.firstChild;
  for (const child of children) {
    if (child === next) next = child.nextSibling;
    else old.insertBefore(child, next);
  }
}

/**
 * Makes a change so that the reader's row stays where it is on the screen, and the focus on
 * its link, even one that has moved. The row is the focused one, or that nearest the middle.
 * @param {HTMLElement} main
 * @param {() => void} change
 */
function keepingPlace(main, change) {
  const focused = main.contains(document.activeElement) ? document.activeElement : null;
  const places = [...main.querySelectorAll("h1, h2, tbody tr, li")]
    .map((node) => ({ node, top: node.getBoundingClientRect().top }))
    .filter(({ top }) => scrollY > 0 && top >= 0 && top < innerHeight)
    .sort((a, b) => Number(b.node.contains(focused)) - Number(a.node.contains(focused)) ||
      Math.abs(a.top - innerHeight / 2) - Math.abs(b.top - innerHeight / 2));
  change();
  const place = places.find(({ node }) => node.isConnected);
  if (place) scrollBy(0, place.node.getBoundingClientRect().top - place.top);
  if (!focused || focused === document.activeElement) return;
  const heir = focused.isConnected ? focused : [...main.querySelectorAll("a:not([tabindex])")].find((link) => keyOf(link) === keyOf(focused));
  if (heir instanceof HTMLElement) heir.focus({ preventScroll: true });
}

/**
 * Every open page in one language asks for the same address, whatever its browser's wishes, so a cache needs only one copy.
 * @param {string} [edition]
 */
async function fetchMain(edition) {
  const limit = new AbortController();
  setTimeout(() => limit.abort(), timeout);
  const response = await fetch(`?in=${edition}`, { signal: limit.signal });
  const fresh = new DOMParser().parseFromString(await response.text(), "text/html").querySelector("main");
  if (!response.ok || !fresh) throw new Error(`the site answered ${response.status}`);
  return fresh;
}

/** @param {HTMLElement} main @param {HTMLElement} stale */
async function keepFresh(main, stale) {
  while (main.dataset.refresh) {
    await new Promise((wake) => setTimeout(wake, 1000 * Number(main.dataset.refresh)));
    try {
      const fresh = await fetchMain(main.dataset.language);
      localise(fresh);
      keepingPlace(main, () => patch(main, fresh));
      stale.hidden = true;
    } catch {
      stale.hidden = false; // whatever the cause, the reader must know that the page is old
    }
  }
}

localise(document);
// A language into which only the questions are translated comes with no name but its tag.
for (const offer of document.querySelectorAll(".languages a")) {
  const tag = offer.getAttribute("lang") ?? "";
  if (offer.textContent === tag) offer.textContent = new Intl.DisplayNames([tag], { type: "language" }).of(tag) ?? tag;
}
const main = document.querySelector("main"), stale = document.getElementById("stale");
if (main && stale) keepFresh(main, stale);
