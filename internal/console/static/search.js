import { fetchJSON, repeatWhileVisible } from "./api.js";
import { findElement, setText } from "./dom.js";
import { renderTable } from "./entries.js";
import { getParameter, setParameters, watchParameters } from "./location.js";

const INPUT_NAMES = ["query", "since", "until"];
const COLUMNS = ["Index", "Time (UTC)", "Principal", "Action", "Resource", "Parameters", "Status"];

const table = findElement("decisions");

// The search that the table shows. A response to an earlier one is dropped.
let search = {};

function setAvailable(id, isAvailable) {
  // A disabled button would lose the focus.
  findElement(id).ariaDisabled = String(!isAvailable);
}

async function updateResults() {
  const current = search;
  const page = await fetchJSON(`api/search?${current.parameters}`).catch((error) => ({ error }));
  if (current !== search) return;
  table.ariaBusy = "false";
  table.classList.toggle("has-error", Boolean(page.error));
  if (page.error) {
    setText("search-status", page.error.message, "bad");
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
  for (const name of INPUT_NAMES) findElement(name).value = getParameter(name);
  table.ariaBusy = "true";
  setText("search-status", "Searching…", "muted");
  setAvailable("newest", getParameter("before") !== "");
  setAvailable("older", false);
  updateResults();
}

export function startSearch() {
  findElement("search-form").addEventListener("submit", (event) => {
    event.preventDefault();
    search = {};
    setParameters({ ...Object.fromEntries(INPUT_NAMES.map((name) => [name, findElement(name).value.trim()])), before: "" });
  });
  findElement("older").addEventListener("click", () => { if (search.nextIndex) setParameters({ before: search.nextIndex }); });
  findElement("newest").addEventListener("click", () => setParameters({ before: "" }));
  watchParameters(followLocation);
  repeatWhileVisible(2000, async () => { if (findElement("live").checked && table.ariaBusy !== "true") await updateResults(); });
}
