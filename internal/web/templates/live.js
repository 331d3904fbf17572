// The one script of the results pages and the monitor. It shows times in the
// reader's zone, and keeps a page up to date without reloading it.

const timeout = 30_000;

/** @param {ParentNode} root */
function localise(root) {
  for (const time of root.querySelectorAll("time")) {
    const at = new Date(time.dateTime);
    time.textContent = at.toLocaleString(navigator.languages.find((tag) => tag.startsWith("en")) ?? "en-GB", {
      weekday: "long", day: "numeric", month: "long", year: "numeric",
      hour: "numeric", minute: "2-digit", second: at.getSeconds() ? "2-digit" : undefined, timeZoneName: "short",
    });
  }
}

/** @param {Node} node */
const idOf = (node) => (node instanceof Element ? node.id : "");

/**
 * Makes a node like a fresh one. Whatever stays is the same node afterwards, so
 * it keeps its focus and its scroll position. A child with an id is found again
 * even if others before it have come or gone; those without are matched by their place.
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

  const left = [...old.childNodes];
  for (const child of [...fresh.childNodes]) {
    const candidates = idOf(child) ? left : left.slice(0, 1);
    const place = candidates.findIndex((node) => node.nodeName === child.nodeName && idOf(node) === idOf(child));
    if (place < 0) {
      old.insertBefore(child, left[0] ?? null);
      continue;
    }
    patch(left[place], child);
    for (const gone of left.splice(0, place + 1).slice(0, -1)) gone.remove();
  }
  for (const gone of left) gone.remove();
}

async function fetchMain() {
  const response = await fetch(location.href, { cache: "no-store", signal: AbortSignal.timeout(timeout) });
  const fresh = new DOMParser().parseFromString(await response.text(), "text/html").querySelector("main");
  if (!response.ok || !fresh) throw new Error(`the site answered ${response.status}`);
  return fresh;
}

/** @param {HTMLElement} main @param {HTMLElement} stale */
async function keepFresh(main, stale) {
  while (main.dataset.refresh) {
    await new Promise((wake) => setTimeout(wake, 1000 * Number(main.dataset.refresh)));
    const fresh = await fetchMain().catch(() => null);
    stale.hidden = fresh !== null;
    if (fresh) {
      localise(fresh);
      patch(main, fresh);
    }
  }
}

localise(document);
const main = document.querySelector("main"), stale = document.getElementById("stale");
if (main && stale) keepFresh(main, stale);
