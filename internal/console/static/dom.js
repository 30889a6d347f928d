// Every string reaches the page as a text node, never as markup.

export const findElement = (id) => document.getElementById(id);

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.filter(Boolean));
  return element;
}

export const createSpan = (className, text) => createElement("span", { className }, text);

export const formatNumber = (value) => Math.round(value).toLocaleString("en-US");

export function setText(id, text, className) {
  const element = findElement(id);
  if (element.textContent !== text) element.textContent = text;
  if (className !== undefined) element.className = className;
}

const RIGHT_TO_LEFT = String.raw`[\u0590-\u08ff\ufb1d-\ufdff\ufe70-\ufefc\u{10800}-\u{10fff}\u{1e800}-\u{1efff}]`;
const RIGHT_TO_LEFT_RUN = new RegExp(String.raw`(${RIGHT_TO_LEFT}(?:[ \p{M}]*${RIGHT_TO_LEFT})*\p{M}*)`, "u");

// Shows a name or parameters. Each right-to-left run is isolated, so that it cannot take the
// digits and punctuation after it to its left. The class "field" clips stacked combining marks.
export function createField(text) {
  const parts = text.split(RIGHT_TO_LEFT_RUN).map((part, index) => index % 2 ? createElement("bdi", {}, part) : part);
  return text && createElement("span", { className: "field", dir: "ltr" }, ...parts);
}

// Shows a sentence in its own direction.
export const createProse = (text) => text && createElement("span", { className: "field", dir: "auto" }, text);

const renderedKeys = new WeakMap();

// Replaces the children of element only if key changed, which keeps the selection. The focus and scroll positions
// move to the new element with the same data-focus. Without one, the nearest focusable ancestor gets the focus.
export function renderIfChanged(element, key, createChildren) {
  const serialized = JSON.stringify(key);
  if (renderedKeys.get(element) === serialized) return;
  renderedKeys.set(element, serialized);
  const focused = element.contains(document.activeElement) && document.activeElement;
  const listKeyedElements = () => [...element.querySelectorAll("[data-focus]")];
  const scrollPositions = new Map(listKeyedElements().map((child) => [child.dataset.focus, child.scrollTop]));
  element.replaceChildren(...createChildren());
  for (const child of listKeyedElements()) child.scrollTop = scrollPositions.get(child.dataset.focus) ?? 0;
  if (!focused) return;
  const successor = listKeyedElements().find((other) => other.dataset.focus === focused.dataset.focus);
  (successor ?? element.closest("[tabindex]"))?.focus({ preventScroll: true });
}

export function setFocusKey(element, key) {
  element.dataset.focus = key;
  return element;
}
