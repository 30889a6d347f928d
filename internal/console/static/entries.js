import { fetchJSON } from "./api.js";
import { createElement, createSpan, findElement, formatNumber, formatTime, renderIfChanged } from "./dom.js";

const CELLS = {
  "Index": (entry) => createElement("button", {}, `#${entry.index}`),
  "Time (UTC)": (entry) => formatTime(entry.time),
  "Principal": (entry) => entry.principal,
  "Action": (entry) => entry.action,
  "Resource": (entry) => entry.resource,
  "Parameters": (entry) => entry.parameters,
  "Outcome": createOutcome,
  "Needs": (entry) => entry.requirements,
  "Deadline (UTC)": (entry) => formatTime(entry.expires_at),
  "Member": (entry) => entry.resource,
  "Proof of": (entry) => entry.parameters,
  "Signers": (entry) => `${entry.signers.length} verified`,
};

function createOutcome(entry) {
  return createElement("span", { className: entry.outcome }, entry.outcome, entry.break_glass && createSpan("badge bad", "break-glass"));
}

export function renderMessage(element, className, text) {
  renderIfChanged(element, text, () => [createElement("p", { className }, text)]);
}

export function renderTable(element, entries, columns, emptyText) {
  if (entries.length === 0) {
    renderMessage(element, "muted", emptyText);
    return;
  }
  const createRow = (entry) => createElement("tr", { onclick: () => showDetails(entry) },
    ...columns.map((column) => createElement("td", {}, CELLS[column](entry))));
  renderIfChanged(element, entries.map((entry) => entry.index), () => [createElement("table", {},
    createElement("thead", {}, createElement("tr", {}, ...columns.map((column) => createElement("th", { scope: "col" }, column)))),
    createElement("tbody", {}, ...entries.map(createRow)))]);
}

function createChanges(entry) {
  const element = createElement("pre", { tabIndex: 0 }, "Loading");
  fetchJSON(`api/changes/${entry.index}`).then(
    (text) => { element.textContent = text; },
    (error) => Object.assign(element, { className: "bad", textContent: `Cannot show the changes: ${error.message}` }));
  return element;
}

function showDetails(entry) {
  const createHashes = (hashes) => createElement("div", {}, ...hashes.map((hash) => createElement("code", {}, hash)));
  const fields = {
    "Outcome": entry.outcome && createElement("span", {}, createOutcome(entry), `: ${entry.reason}`),
    "Time (UTC)": formatTime(entry.time),
    "Principal": entry.principal,
    "Request ID": entry.id,
    "Action": entry.action,
    "Resource": entry.resource,
    "Parameters": !entry.has_changes && entry.parameters,
    "Proposal": entry.has_changes && createChanges(entry),
    "Justification": entry.justification,
    "Policies": entry.policies,
    "Needs": entry.requirements,
    "Reviewers": entry.reviewers,
    "Expires (UTC)": entry.expires_at && formatTime(entry.expires_at),
    "Signers": `${entry.signers.length} members: ${entry.signers.join(", ")}`,
    "Signed header": `height ${formatNumber(entry.height)}, log size ${formatNumber(entry.log_size)}`,
    "Log root": createHashes([entry.root]),
    "Inclusion proof": createHashes(entry.proof ?? []),
    "Certificate": createElement("span", {}, "Verified on this machine; use and revocation are not checked. ",
      createElement("a", { href: `api/certificate/${entry.index}`, download: "" }, "Download")),
  };
  findElement("details-title").textContent = `Entry #${entry.index}`;
  findElement("details-fields").replaceChildren(...Object.entries(fields).filter(([, value]) => value)
    .flatMap(([name, value]) => [createElement("dt", {}, name), createElement("dd", {}, value)]));
  findElement("details").showModal();
}
