import { fetchJSON, repeatWhileVisible, returnError } from "./api.js";
import { findElement, findInput, setText } from "./dom.js";
import { renderTable } from "./entries.js";
import { getParameter, setParameters, watchParameters } from "./location.js";
import { isPortal } from "./mode.js";

// A search scans the log at several members, and a portal has many readers.
const INTERVAL_MILLISECONDS = isPortal ? 30000 : 2000;
const INPUT_NAMES = ["query", "since", "until"];
const COLUMNS = ["Index", "Time (UTC)", "Principal", "Action", "Resource", "Parameters", "Status"];

const table = findElement("decisions");

/**
 * The search that the table shows. A response to an earlier one is dropped.
 * @type {{ parameters?: string, hasResults?: boolean, nextIndex?: number }}
 */
let search = {};

/**
 * @param {string} id
 * @param {boolean} isAvailable
 */
function setAvailable(id, isAvailable) {
  // A disabled button would lose the focus.
  findElement(id).ariaDisabled = String(!isAvailable);
}

async function updateResults() {
  const current = search;
  /** @type {SearchView | Error} */
  const page = await fetchJSON(`api/search?${current.parameters}`).catch(returnError);
  if (current !== search) return;
  table.ariaBusy = "false";
  table.classList.toggle("has-error", page instanceof Error);
  if (page instanceof Error) {
    setText("search-status", page.message, "bad");
    // The rows of another search would pass for results.
    table.hidden = !current.hasResults;
    return;
  }
  Object.assign(current, { hasResults: true, nextIndex: page.next_index });
  table.hidden = false;
  setText("search-status", page.warning, "warning");
  const scope = page.next_index ? ` from index ${page.next_index} on` : "";
  renderTable(table, page.entries, COLUMNS, `No entry that you may read matches${scope}.`);
  setAvailable("older", page.next_index > 0);
}

function followLocation() {
  const parameters = new URLSearchParams([...INPUT_NAMES, "before"].map((name) => [name, getParameter(name)])).toString();
  if (parameters === search.parameters) return;
  search = { parameters };
  for (const name of INPUT_NAMES) findInput(name).value = getParameter(name);
  table.ariaBusy = "true";
  setText("search-status", "Searching…", "muted");
  setAvailable("newest", getParameter("before") !== "");
  setAvailable("older", false);
  updateResults();
}

export async function refreshResults() {
  if (findInput("live").checked && table.ariaBusy !== "true") await updateResults();
}

export function startSearch() {
  // A link to a search starts with its results.
  findElement("search").classList.toggle("is-linked", [...INPUT_NAMES, "before"].some(getParameter));
  findElement("search-form").addEventListener("submit", (event) => {
    event.preventDefault();
    search = {};
    setParameters({ ...Object.fromEntries(INPUT_NAMES.map((name) => [name, findInput(name).value.trim()])), before: "" });
  });
  findElement("older").addEventListener("click", () => { if (search.nextIndex) setParameters({ before: String(search.nextIndex) }); });
  findElement("newest").addEventListener("click", () => setParameters({ before: "" }));
  watchParameters(followLocation);
  repeatWhileVisible(INTERVAL_MILLISECONDS, refreshResults);
}
