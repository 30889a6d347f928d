// The search and the open entry are parameters of the page's URL.

/** @type {(() => void)[]} */
const listeners = [];

/** @param {string} name */
export const getParameter = (name) => new URLSearchParams(location.search).get(name) ?? "";

/**
 * Returns the page's URL with the given parameters replaced. An empty value removes one.
 * @param {Record<string, string>} changes
 */
export function buildURL(changes) {
  const url = new URL(location.href);
  for (const [name, value] of Object.entries(changes)) {
    if (value) url.searchParams.set(name, value);
    else url.searchParams.delete(name);
  }
  return url.href;
}

/**
 * An open entry has at most one record in the browser's history, and none once it is closed, so that Back does not reopen it.
 * @param {Record<string, string>} changes
 */
export function setParameters(changes) {
  const url = buildURL(changes);
  if (getParameter("entry")) history.replaceState(null, "", url);
  else if (url !== location.href) history.pushState(null, "", url);
  for (const listener of listeners) listener();
}

/**
 * Calls listener now, and whenever the parameters may have changed.
 * @param {() => void} listener
 */
export function watchParameters(listener) {
  listeners.push(listener);
  addEventListener("popstate", listener);
  listener();
}
