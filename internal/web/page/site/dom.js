// The only place where nodes are made. Strings always become text nodes, so
// nothing from a manifest or a translation can be taken for markup.

/** @typedef {Node | string | false | undefined} Child */

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Record<string, string>} attributes
 * @param {Child[]} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function element(tag, attributes = {}, ...children) {
  const node = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...present(children));
  return node;
}

/** @param {Child[]} children */
function present(children) {
  return children.filter((child) => child !== false && child !== undefined);
}

/**
 * Finds an element of index.html.
 * @param {"name" | "languages" | "screen" | "problem" | "about"} id
 */
export function part(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/**
 * Replaces the screen, and moves the focus to its heading, as a new page would.
 * @param {string} name
 * @param {string} title
 * @param {Child[]} children
 */
export function show(name, title, ...children) {
  const heading = element("h1", { tabindex: "-1" }, title);
  part("problem").replaceChildren();
  part("screen").replaceChildren(heading, ...present(children));
  part("screen").dataset.name = name;
  document.title = title;
  heading.focus();
}

/**
 * @param {string} id
 * @param {string} label
 * @param {() => void} onClick
 */
export function button(id, label, onClick) {
  const node = element("button", { id, type: "button" }, label);
  node.addEventListener("click", onClick);
  return node;
}

/**
 * The first of the actions is shown as the main one.
 * @param {Child[]} children
 */
export function actions(...children) {
  return element("div", { class: "actions" }, ...children);
}

/**
 * @param {() => void} onSubmit
 * @param {Child[]} children
 */
export function form(onSubmit, ...children) {
  const node = element("form", { autocomplete: "off" }, ...children);
  node.addEventListener("submit", (event) => {
    event.preventDefault();
    onSubmit();
  });
  return node;
}

/**
 * @param {string} title
 * @param {Child[]} children
 */
export function card(title, ...children) {
  return element("section", { class: "card" }, element("h2", { dir: "auto" }, title), ...children);
}
