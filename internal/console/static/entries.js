import { createElement, createField, createSpan, renderIfChanged, setFocusKey } from "./dom.js";
import { setParameters } from "./location.js";

const CELLS = {
  "Index": createEntryButton,
  "Time (UTC)": (entry) => entry.time,
  "Principal": (entry) => entry.principal,
  "Action": (entry) => createField(entry.action),
  "Resource": (entry) => createField(entry.resource),
  "Parameters": (entry) => createField(entry.parameters),
  "Status": createStatus,
  "Still needs": (entry) => createElement("span", {}, entry.remaining, createFlags(entry), entry.blocked && createSpan("badge bad", entry.blocked),
    entry.review_command && createSpan("badge leader", "waits for you")),
  "Deadline (UTC)": (entry) => entry.expires_at,
  "Member": (entry) => entry.resource,
  "Proof of": (entry) => entry.parameters,
};

const openEntry = (entry) => setParameters({ entry: entry.index.slice(1) });

export function createEntryButton(entry) {
  return setFocusKey(createElement("button", { className: "link", onclick: () => openEntry(entry) }, entry.index), entry.index);
}

const createFlags = (entry) => entry.flags && createSpan("badge bad", entry.flags);

// The last word of a status, such as "partly blocked" or "lease active", gives its color.
export function createStatus(entry) {
  return createElement("span", {}, createSpan(entry.is_history_unknown ? "muted" : entry.status.split(" ").at(-1), entry.status),
    ...(entry.badges ?? []).map((badge) => createSpan("badge muted", badge)),
    entry.is_history_unknown && createSpan("badge warning", "may have changed"),
    createFlags(entry));
}

// Shows a review command with a button that copies it. Without access to the clipboard, the button selects it.
export function createCommand(entry, verdict) {
  const text = createElement("code", {}, `${entry.review_command} --${verdict}`);
  const button = createElement("button", { ariaLabel: `Copy the command to ${verdict} ${entry.index}` }, "Copy");
  button.onclick = async () => {
    getSelection().selectAllChildren(text);
    button.textContent = await navigator.clipboard.writeText(text.textContent).then(() => "Copied", () => "Selected");
  };
  return createElement("div", { className: "command" }, text, setFocusKey(button, `${verdict} ${entry.index}`));
}

export function renderMessage(element, className, text) {
  renderIfChanged(element, text, () => [createElement("p", { className }, text)]);
}

function createRow(entry, columns) {
  const cells = columns.map((column) => createElement("td", {}, CELLS[column](entry)));
  // A narrow screen has no header row, and labels each cell.
  cells.forEach((cell, index) => { cell.dataset.label = columns[index]; });
  return createElement("tr", { onclick: () => { if (getSelection().isCollapsed) openEntry(entry); } }, ...cells);
}

// With hasCommands, an entry that waits for the reader gets a second row with the command that approves it.
export function renderTable(element, entries, columns, emptyText, hasCommands = false) {
  if (entries.length === 0) {
    renderMessage(element, "muted", emptyText);
    return;
  }
  const createRows = (entry) => createElement("tbody", {}, createRow(entry, columns), hasCommands && entry.review_command &&
    createElement("tr", { className: "command-row" }, createElement("td", { colSpan: columns.length }, createCommand(entry, "approve"))));
  renderIfChanged(element, entries, () => [createElement("table", {},
    createElement("thead", {}, createElement("tr", {}, ...columns.map((column) => createElement("th", { scope: "col" }, column)))),
    ...entries.map(createRows))]);
}
