import { fetchJSON } from "./api.js";
import { findElement } from "./dom.js";
import { renderMessage, renderTable } from "./entries.js";
import { renderOverview } from "./overview.js";

const REQUEST_COLUMNS = ["Index", "Time (UTC)", "Principal", "Action", "Resource", "Parameters"];

async function repeatWhileVisible(intervalMilliseconds, update) {
  for (;;) {
    if (!document.hidden) await update();
    await new Promise((resolve) => setTimeout(resolve, intervalMilliseconds));
  }
}

async function updateOverview() {
  const overview = await fetchJSON("api/overview").catch(() => null);
  document.body.classList.toggle("is-stale", !overview);
  Object.assign(findElement("alert"), { hidden: Boolean(overview), textContent: "bulwark console does not answer, so this page is out of date." });
  if (overview) renderOverview(overview);
}

async function updatePending() {
  try {
    renderTable(findElement("pending"), await fetchJSON("api/pending"), [...REQUEST_COLUMNS, "Needs", "Deadline (UTC)"], "No request that you may read awaits review.");
  } catch (error) {
    renderMessage(findElement("pending"), "bad", error.message);
  }
}

// The search that the table shows. A response to an earlier one is dropped.
let search = null;

async function runSearch(query, earlierEntries = [], endIndex = 0) {
  const current = search = { query, entries: earlierEntries, nextIndex: endIndex };
  try {
    const page = await fetchJSON(`api/search?${new URLSearchParams({ query, end_index: endIndex })}`);
    if (current !== search) return;
    Object.assign(current, { entries: [...earlierEntries, ...page.entries], nextIndex: page.next_index });
    const scope = page.next_index ? ` from index ${page.next_index} on` : "";
    renderTable(findElement("decisions"), current.entries, [...REQUEST_COLUMNS, "Outcome", "Signers"], `No entry that you may read matches${scope}.`);
  } catch (error) {
    if (current !== search) return;
    renderMessage(findElement("decisions"), "bad", error.message);
  }
  findElement("older").hidden = current.nextIndex === 0;
}

findElement("search-form").addEventListener("submit", (event) => {
  event.preventDefault();
  runSearch(findElement("query").value);
});
findElement("older").addEventListener("click", () => runSearch(search.query, search.entries, search.nextIndex));
findElement("details-close").addEventListener("click", () => findElement("details").close());

repeatWhileVisible(1000, updateOverview);
repeatWhileVisible(5000, updatePending);
runSearch("");
