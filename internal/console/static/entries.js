import { createElement, createField, createSpan, renderIfChanged, setFocusKey } from "./dom.js";
import { formatFleet, listGroups } from "./fleet.js";
import { setParameters } from "./location.js";
import { isPortal } from "./mode.js";

const MAX_ROW_GROUP_COUNT = 4;

/** @type {Record<string, (entry: EntryView) => Child>} */
const CELLS = {
  "Index": createEntryButton,
  "Time (UTC)": (entry) => entry.time,
  "Principal": (entry) => entry.principal,
  "Action": (entry) => createField(entry.action),
  "Resource": createResourceSummary,
  "Parameters": (entry) => createField(entry.parameters),
  "Status": createStatus,
  "Still needs": (entry) => createElement("span", {}, entry.remaining, createFlags(entry), entry.blocked && createSpan("badge bad", entry.blocked),
    entry.review_command && createSpan("badge leader", "waits for you")),
  "Deadline (UTC)": (entry) => entry.expires_at,
  "Member": (entry) => entry.resource,
  "Proof of": (entry) => entry.parameters,
};

/** @param {EntryText} entry */
function createResourceSummary(entry) {
  const groups = listGroups(entry);
  return createField(groups.length > 1 ? `${formatFleet(entry, groups)}: ${groups.slice(0, MAX_ROW_GROUP_COUNT).join(", ")}${groups.length > MAX_ROW_GROUP_COUNT ? ", …" : ""}` : entry.resource);
}

/** @param {EntryText} entry */
const openEntry = (entry) => setParameters({ entry: entry.index.slice(1) });

/** @param {EntryText} entry */
export function createEntryButton(entry) {
  return setFocusKey(createElement("button", { className: "link", onclick: () => openEntry(entry) }, entry.index), entry.index);
}

/** @param {EntryText} entry */
const createFlags = (entry) => entry.flags && createSpan("badge bad", entry.flags);

/**
 * The last word of a status, such as "partly blocked" or "lease active", gives its color.
 * @param {EntryView} entry
 */
export function createStatus(entry) {
  return createElement("span", {}, createSpan(entry.is_history_unknown ? "muted" : entry.status.split(" ").at(-1) ?? "", entry.status),
    ...(entry.badges ?? []).map((badge) => createSpan("badge muted", badge)),
    entry.is_history_unknown && createSpan("badge warning", "may have changed"),
    createFlags(entry));
}

/**
 * Shows a review command with a button that copies it. Without access to the clipboard, the button selects it.
 * @param {EntryView} entry
 * @param {"approve" | "deny"} verdict
 */
export function createCommand(entry, verdict) {
  const text = createElement("code", {}, `${entry.review_command} --${verdict}`);
  const button = createElement("button", { ariaLabel: `Copy the command to ${verdict} ${entry.index}` }, "Copy");
  button.onclick = async () => {
    getSelection()?.selectAllChildren(text);
    button.textContent = await navigator.clipboard.writeText(text.textContent).then(() => "Copied", () => "Selected");
  };
  return createElement("div", { className: "command" }, text, setFocusKey(button, `${verdict} ${entry.index}`));
}

/**
 * @param {Element} element
 * @param {string} className
 * @param {string} text
 */
export function renderMessage(element, className, text) {
  renderIfChanged(element, text, () => [createElement("p", { className }, text)]);
}

/**
 * @param {EntryView} entry
 * @param {string[]} columns
 */
function createRow(entry, columns) {
  const cells = columns.map((column) => createElement("td", {}, CELLS[column](entry)));
  // A narrow screen has no header row, and labels each cell.
  cells.forEach((cell, index) => { cell.dataset.label = columns[index]; });
  return createElement("tr", { onclick: () => { if (getSelection()?.isCollapsed) openEntry(entry); } }, ...cells);
}

/** @param {EntryView} entry */
const createReviewOffer = (entry) => isPortal ? createElement("button", { className: "primary", onclick: () => openEntry(entry) }, "Review") : createCommand(entry, "approve");

/**
 * With hasCommands, an entry that waits for the reader gets a second row with the way to review it.
 * @param {Element} element
 * @param {EntryView[]} entries
 * @param {string[]} columns
 * @param {string} emptyText
 */
export function renderTable(element, entries, columns, emptyText, hasCommands = false) {
  if (entries.length === 0) {
    renderMessage(element, "muted", emptyText);
    return;
  }
  /** @param {EntryView} entry */
  const createRows = (entry) => createElement("tbody", {}, createRow(entry, columns), hasCommands && entry.review_command &&
    createElement("tr", { className: "command-row" }, createElement("td", { colSpan: columns.length }, createReviewOffer(entry))));
  renderIfChanged(element, entries, () => [createElement("table", {},
    createElement("thead", {}, createElement("tr", {}, ...columns.map((column) => createElement("th", { scope: "col" }, column)))),
    ...entries.map(createRows))]);
}
