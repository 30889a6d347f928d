import { NO_CONSOLE_MESSAGE, ResponseError, fetchJSON, recordOutage, repeatWhileVisible, returnError } from "./api.js";
import { startDetails, updateDetails } from "./details.js";
import { findElement, setText } from "./dom.js";
import { renderTable } from "./entries.js";
import { isPortal } from "./mode.js";
import { renderOverview, renderUnknown } from "./overview.js";
import { refreshResults, startSearch } from "./search.js";
import { waitForSignIn } from "./sign_in.js";
import { startSigning } from "./signing.js";

// A poll of the council starts every second, and takes up to two.
const MAX_AGE_MILLISECONDS = 6000;
// Each listing asks a quorum of the members, and a portal has many readers.
const PENDING_INTERVAL_MILLISECONDS = isPortal ? 5000 : 2000;
const PENDING_COLUMNS = ["Index", "Time (UTC)", "Principal", "Action", "Resource", "Parameters", "Still needs", "Deadline (UTC)"];

if (isPortal) {
  document.body.classList.add("is-portal");
  startSigning(await waitForSignIn(), () => Promise.all([updateDetails(), updatePending(), refreshResults()]));
}

/**
 * observedAt is when the poll that overview describes began.
 * @type {{ overview: Overview | null, observedAt: number }}
 */
let latest = { overview: null, observedAt: Date.now() };

// The console's answer if the page lacks the secret.
let refusal = "";

// Runs on its own timer, because a frozen process leaves a fetch waiting and fails none.
function renderFreshness() {
  const isStale = refusal !== "" || Math.abs(Date.now() - latest.observedAt) > MAX_AGE_MILLISECONDS;
  const message = isStale ? refusal || NO_CONSOLE_MESSAGE : latest.overview?.reader_error ?? "";
  document.body.classList.toggle("is-stale", isStale);
  findElement("alert").hidden = !message;
  setText("alert", message);
  if (isStale) renderUnknown();
  recordOutage(isStale || !latest.overview?.is_deciding);
  return !isStale;
}

async function updateOverview() {
  const requestedAt = Date.now();
  /** @type {Overview | Error} */
  const overview = await fetchJSON("api/overview", MAX_AGE_MILLISECONDS).catch(returnError);
  const status = overview instanceof ResponseError && overview.status;
  if (status === 401) location.reload(); // the session has ended, and the page then shows nothing but the sign-in
  refusal = overview instanceof Error && status === 403 ? overview.message : "";
  if (overview instanceof Error || overview.samples.length === 0) return;
  latest = { overview, observedAt: requestedAt - overview.age_ms };
  if (renderFreshness()) renderOverview(overview);
}

async function updatePending() {
  // bulwark console times each page of a long listing. The overview shows whether the process is stuck.
  /** @type {EntryView[] | Error} */
  const entries = await fetchJSON("api/pending", null).catch(returnError);
  const hasError = entries instanceof Error;
  findElement("pending").classList.toggle("has-error", hasError);
  setText("pending-status", hasError ? entries.message : "");
  const waitingCount = hasError ? 0 : entries.filter((entry) => entry.review_command).length;
  setText("waiting-count", waitingCount ? `${waitingCount} waiting for you` : "");
  if (!hasError) renderTable(findElement("pending"), entries, PENDING_COLUMNS, "No request that you may read awaits review.", true);
}

setInterval(renderFreshness, 500);
document.addEventListener("visibilitychange", renderFreshness);
repeatWhileVisible(1000, updateOverview, 0);
repeatWhileVisible(PENDING_INTERVAL_MILLISECONDS, updatePending);
startSearch();
startDetails();
