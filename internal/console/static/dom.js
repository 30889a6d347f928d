// Every string reaches the page as a text node, never as markup.

/** @param {string} id */
export const findElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @param {string} id */
export const findInput = (id) => /** @type {HTMLInputElement} */ (findElement(id));

/** @param {string} id */
export const findDialog = (id) => /** @type {HTMLDialogElement} */ (findElement(id));

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]>} properties
 * @param {...Child} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.flatMap((child) => child || []));
  return element;
}

/**
 * @param {string} className
 * @param {string} text
 */
export const createSpan = (className, text) => createElement("span", { className }, text);

/** @param {number} value */
export const formatNumber = (value) => Math.round(value).toLocaleString("en-US");

/**
 * @param {string} id
 * @param {string} text
 * @param {string} [className]
 */
export function setText(id, text, className) {
  const element = findElement(id);
  if (element.textContent !== text) element.textContent = text;
  if (className !== undefined) element.className = className;
}

const RIGHT_TO_LEFT = String.raw`[\u0590-\u08ff\ufb1d-\ufdff\ufe70-\ufefc\u{10800}-\u{10fff}\u{1e800}-\u{1efff}]`;
const RIGHT_TO_LEFT_RUN = new RegExp(String.raw`(${RIGHT_TO_LEFT}(?:[ \p{M}]*${RIGHT_TO_LEFT})*\p{M}*)`, "u");

/**
 * Shows a name or parameters. Each right-to-left run is isolated, so that it cannot take the
 * digits and punctuation after it to its left. The class "field" clips stacked combining marks.
 * @param {string} text
 */
export function createField(text) {
  const parts = text.split(RIGHT_TO_LEFT_RUN).map((part, index) => index % 2 ? createElement("bdi", {}, part) : part);
  return text && createElement("span", { className: "field", dir: "ltr" }, ...parts);
}

/**
 * Shows a sentence in its own direction.
 * @param {string} text
 */
export const createProse = (text) => text && createElement("span", { className: "field", dir: "auto" }, text);

/** @type {WeakMap<Element, string>} */
const renderedKeys = new WeakMap();

/**
 * Replaces the children of element only if key changed, which keeps the selection. The focus and scroll positions
 * move to the new element with the same data-focus. Without one, the nearest focusable ancestor gets the focus.
 * @param {Element} element
 * @param {unknown} key
 * @param {() => Node[]} createChildren
 */
export function renderIfChanged(element, key, createChildren) {
  const serialized = JSON.stringify(key);
  if (renderedKeys.get(element) === serialized) return;
  renderedKeys.set(element, serialized);
  const focused = element.contains(document.activeElement) && /** @type {HTMLElement} */ (document.activeElement);
  const listKeyedElements = () => /** @type {HTMLElement[]} */ ([...element.querySelectorAll("[data-focus]")]);
  const scrollPositions = new Map(listKeyedElements().map((child) => [child.dataset.focus, child.scrollTop]));
  element.replaceChildren(...createChildren());
  for (const child of listKeyedElements()) child.scrollTop = scrollPositions.get(child.dataset.focus) ?? 0;
  if (!focused) return;
  const successor = listKeyedElements().find((other) => other.dataset.focus === focused.dataset.focus);
  (successor ?? /** @type {HTMLElement | null} */ (element.closest("[tabindex]")))?.focus({ preventScroll: true });
}

/**
 * @param {HTMLElement} element
 * @param {string} key
 */
export function setFocusKey(element, key) {
  element.dataset.focus = key;
  return element;
}
