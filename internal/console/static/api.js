import { isPortal } from "./mode.js";

// bulwark console gives the council 10 seconds, so a longer wait means that the process itself is stuck.
const DEFAULT_TIMEOUT_MILLISECONDS = 12000;

export const NO_CONSOLE_MESSAGE = `${isPortal ? "The portal" : "bulwark console"} does not answer, so this page is out of date.`;

// An answer with a status other than success.
export class ResponseError extends Error {
  /**
   * @param {string} message
   * @param {number} status
   */
  constructor(message, status) {
    super(message);
    this.status = status;
  }
}

const MAX_CLICK_MILLISECONDS = 1000;

/** @param {number} milliseconds */
const sleep = (milliseconds) => new Promise((resolve) => setTimeout(resolve, milliseconds));

// Returns the path that holds the secret, and removes it from the address, which users copy and show.
// The storage belongs to this host and port, and lets the address work in this browser only.
function takeSecretPath() {
  const path = location.pathname;
  history.replaceState(null, "", `/${location.search}`);
  try {
    if (path !== "/") localStorage.setItem("secretPath", path);
    return localStorage.getItem("secretPath") ?? path;
  } catch {
    return path; // storage is disabled, so a reload needs the printed URL
  }
}

const baseURL = location.origin + takeSecretPath();

/**
 * A browser drops a click whose element is replaced or moved between the press and the release, so responses wait for its end.
 * @type {Promise<unknown> | undefined}
 */
let clickEnd;
addEventListener("pointerdown", () => {
  clickEnd = Promise.race([sleep(MAX_CLICK_MILLISECONDS), new Promise((resolve) => addEventListener("click", resolve, { once: true }))]);
}, { capture: true });

/**
 * A timeoutMilliseconds of null means no timeout.
 * @param {string} path
 * @param {number | null} timeoutMilliseconds
 * @param {RequestInit} options
 * @template T
 * @returns {Promise<T>}
 */
export async function fetchJSON(path, timeoutMilliseconds = DEFAULT_TIMEOUT_MILLISECONDS, options = {}) {
  let response, body;
  try {
    response = await fetch(baseURL + path, { ...options, signal: timeoutMilliseconds === null ? null : AbortSignal.timeout(timeoutMilliseconds) });
    body = await response.text();
  } catch {
    throw new Error(NO_CONSOLE_MESSAGE);
  } finally {
    await clickEnd;
  }
  if (!response.ok) throw new ResponseError(body.trim(), response.status);
  return JSON.parse(body);
}

/**
 * @template T
 * @param {string} path
 * @param {object} body
 * @returns {Promise<T>}
 */
export function postJSON(path, body) {
  // Under the page's referrer policy, a browser may send the origin "null".
  return fetchJSON(path, DEFAULT_TIMEOUT_MILLISECONDS, { method: "POST", body: JSON.stringify(body), referrerPolicy: "same-origin" });
}

/**
 * Returns the reason of a rejection in this page, which is always an Error.
 * @param {Error} error
 */
export const returnError = (error) => error;

// Infinity during an outage, and otherwise the time at which the last one ended.
let lastOutageAt = -Infinity;

/**
 * Records whether the council or the console fails to answer now.
 * @param {boolean} isOutage
 */
export function recordOutage(isOutage) {
  lastOutageAt = isOutage ? Infinity : Math.min(lastOutageAt, performance.now());
}

/**
 * Calls update while the page is visible. After two slow calls it waits longer, so that an expensive
 * search takes at most a quarter of a member's time. The duration of a call in an outage is not its cost.
 * @param {number} intervalMilliseconds
 * @param {() => Promise<void>} update
 */
export async function repeatWhileVisible(intervalMilliseconds, update, slowdownFactor = 3) {
  for (let previousDuration = 0; ;) {
    const startedAt = performance.now();
    if (!document.hidden) await update().catch(reportError);
    const duration = lastOutageAt >= startedAt ? 0 : performance.now() - startedAt;
    await sleep(Math.max(intervalMilliseconds, slowdownFactor * Math.min(duration, previousDuration)));
    previousDuration = duration;
  }
}
