import { NO_CONSOLE_MESSAGE, fetchJSON, recordOutage, repeatWhileVisible } from "./api.js";
import { startDetails } from "./details.js";
import { findElement, setText } from "./dom.js";
import { renderTable } from "./entries.js";
import { renderOverview, renderUnknown } from "./overview.js";
import { startSearch } from "./search.js";

// A poll of the council starts every second, and takes up to two.
const MAX_AGE_MILLISECONDS = 6000;
const PENDING_COLUMNS = ["Index", "Time (UTC)", "Principal", "Action", "Resource", "Parameters", "Still needs", "Deadline (UTC)"];

// observedAt is when the poll that overview describes began.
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
  const overview = await fetchJSON("api/overview", MAX_AGE_MILLISECONDS).catch((error) => error);
  refusal = overview.status === 403 ? overview.message : "";
  if (overview instanceof Error || overview.samples.length === 0) return;
  latest = { overview, observedAt: requestedAt - overview.age_ms };
  if (renderFreshness()) renderOverview(overview);
}

async function updatePending() {
  // bulwark console times each page of a long listing. The overview shows whether the process is stuck.
  const entries = await fetchJSON("api/pending", null).catch((error) => error);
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
repeatWhileVisible(2000, updatePending);
startSearch();
startDetails();
