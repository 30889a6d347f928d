import { fetchJSON, repeatWhileVisible, returnError } from "./api.js";
import { createElement, createField, createProse, createSpan, findDialog, findElement, formatNumber, renderIfChanged, setFocusKey, setText } from "./dom.js";
import { createCommand, createEntryButton, createStatus } from "./entries.js";
import { formatFleet, listGroups } from "./fleet.js";
import { getParameter, setParameters, watchParameters } from "./location.js";
import { isPortal } from "./mode.js";
import { offerResponses } from "./signing.js";

const dialog = findDialog("details");

/**
 * The entry that the dialog shows. A response for an earlier one is dropped.
 * @type {{ index: string, openerKey?: string, openerTable?: HTMLElement | null }}
 */
let shown = { index: "" };

/** @param {Record<string, Child>} fields */
const createTerms = (fields) => Object.entries(fields).filter(([, value]) => value)
  .flatMap(([name, value]) => [createElement("dt", {}, name), createElement("dd", {}, value)]);

/**
 * @param {EntryView} entry
 * @param {StepView[]} history
 */
function createHistory(entry, history) {
  const steps = history.map((step, stepIndex) => {
    // A decision repeats its request's justification, and the fields above show the entry's own.
    const isRepetition = [entry, ...history.slice(0, stepIndex)].some((other) => other.id === step.id && other.principal === step.principal);
    return createElement("li", {}, step.is_unreadable ? step.index : createEntryButton(step), createSpan("muted", ` ${step.time} `), step.step,
      !isRepetition && createProse(step.justification));
  });
  const next = entry.blocked ? entry.explanation : entry.remaining ? `still needs ${entry.remaining}` : entry.fleet_use || { unused: "not used yet", expired: "expired unused" }[entry.use];
  return createElement("ol", {}, ...steps, next && createElement("li", { className: "muted" }, next));
}

/** @param {string} text */
function createDiff(text) {
  /** @param {string} line */
  const findClass = (line) => /^[A-Z ]+ (admin|auditor|helpdesk): /.test(line) ? "gain" : { "    +": "good", "    -": "bad", "    ~": "warning" }[line.slice(0, 5)] ?? "";
  const lines = text.trimEnd().split("\n").map((line) => createElement("div", { className: findClass(line) }, createField(line)));
  const diff = setFocusKey(createElement("pre", { tabIndex: 0 }), "diff");
  for (const line of lines) diff.append(line); // a large diff has more lines than a call has arguments
  return diff;
}

/**
 * @param {string[]} names
 * @param {string} focusKey
 */
function createResourceList(names, focusKey) {
  const lines = names.map((name) => createElement("div", {}, createField(name)));
  return lines.length > 0 && setFocusKey(createElement("pre", { tabIndex: 0 }, ...lines), focusKey);
}

/** @param {FailureView} failure */
const formatFailure = (failure) => `${failure.resource} (exit code ${failure.exit_code}, attempts left: ${failure.attempts_left})`;

/**
 * @param {Omit<DetailsView, "certificate">} entry
 * @param {boolean} hasButtons
 */
function createFields(entry, hasButtons) {
  const groups = listGroups(entry);
  return createTerms({
    "Status": entry.outcome && createElement("span", {}, createStatus(entry), `: ${entry.explanation}`),
    "Time (UTC)": entry.time,
    "Principal": entry.principal,
    "Request ID": entry.id,
    "Action": createField(entry.action),
    "Resource": createField(groups.length > 1 ? formatFleet(entry, groups) : entry.resource),
    "Groups": groups.length > 1 && createResourceList(groups, "groups"),
    "Resources": entry.resources && !entry.fleet && createResourceList(entry.resources.split("\n"), "resources"),
    "Result": entry.result,
    "Failed": entry.fleet && createResourceList((entry.fleet.failures ?? []).map(formatFailure), "failed"),
    "Redeemed": entry.fleet && createResourceList(entry.fleet.redeemed_resources, "redeemed"),
    "Without a result": entry.fleet && entry.fleet.unreported_resources?.length !== entry.fleet.redeemed_resources.length &&
      createResourceList(entry.fleet.unreported_resources ?? [], "unreported"),
    "Revoked": entry.fleet && createResourceList(entry.fleet.revoked_resources, "revoked"),
    "Unused": entry.fleet && createResourceList(entry.fleet.unused_resources, "unused"),
    "Blocked by a lease": entry.fleet && createResourceList(entry.fleet.blocked_resources ?? [], "blocked"),
    "Cited request": entry.target !== entry.resource && entry.target,
    "Parameters": !entry.diff && createField(entry.parameters),
    "Proposal": entry.diff && createDiff(entry.diff),
    "Justification": createProse(entry.justification),
    "Policies": createField(entry.policies),
    "Reviewers": entry.reviewers,
    "Attempts allowed": entry.attempts,
    "Effects": createField(entry.effects),
    "Signed with": entry.signed_with,
    "Not before (UTC)": entry.not_before,
    "Expires (UTC)": entry.expires_at,
    "Acknowledgment": createProse(entry.acknowledgment),
    "To acknowledge": entry.acknowledge_command && createElement("code", {}, entry.acknowledge_command),
    "History": entry.history && createHistory(entry, entry.history),
    "To approve": !hasButtons && entry.review_command && createCommand(entry, "approve"),
    "To deny": !hasButtons && entry.review_command && createCommand(entry, "deny"),
  });
}

/** @param {CertificateView} certificate */
function createCertificateFields(certificate) {
  /** @param {string[]} hashes */
  const createHashes = (hashes) => createElement("div", {}, ...hashes.map((hash) => createElement("code", {}, hash)));
  const href = `data:application/octet-stream;base64,${certificate.file}`;
  return createTerms({
    "Certificate": createElement("span", {}, `Verified ${isPortal ? "by the portal" : "on this machine"}${certificate.outcome && `; it proves the outcome ${certificate.outcome}`}. `, createElement("a", { href, download: `entry-${certificate.index}.cert` }, "Download")),
    "Signers": `${certificate.signers.length} members: ${certificate.signers.join(", ")}`,
    "Signed header": `height ${formatNumber(certificate.height)}, log size ${formatNumber(certificate.log_size)}`,
    "Log root": createHashes([certificate.root]),
    "Inclusion proof": createHashes(certificate.proof ?? []),
  });
}

export async function updateDetails() {
  const current = shown;
  if (!current.index) return;
  /** @type {DetailsView | Error} */
  const details = await fetchJSON(`api/entries/${encodeURIComponent(current.index)}`).catch(returnError);
  if (current !== shown) return;
  dialog.ariaBusy = "false";
  dialog.classList.toggle("has-error", details instanceof Error);
  setText("details-status", details instanceof Error ? details.message : (details.errors ?? []).join(" "), "bad");
  if (details instanceof Error) return;
  const { certificate, ...entry } = details;
  const hasButtons = offerResponses(entry);
  renderIfChanged(findElement("details-fields"), entry, () => createFields(entry, hasButtons));
  // Each response proves the entry under a newer header, and the first proof stays valid.
  renderIfChanged(findElement("details-certificate"), certificate.index, () => createCertificateFields(certificate));
}

function followLocation() {
  const index = getParameter("entry");
  if (index === shown.index) return;
  const previousIndex = shown.index;
  shown = { index, openerKey: previousIndex ? shown.openerKey : `#${index}`, openerTable: previousIndex ? shown.openerTable : document.activeElement?.closest(".table") };
  for (const id of ["details-fields", "details-certificate"]) renderIfChanged(findElement(id), null, () => []);
  if (!index) {
    dialog.close();
    // A refresh may have replaced the button to which the browser would return the focus.
    /** @type {HTMLElement | null | undefined} */
    const opener = shown.openerTable?.querySelector(`[data-focus="${CSS.escape(shown.openerKey ?? "")}"]`);
    (opener ?? shown.openerTable)?.focus();
    return;
  }
  setText("details-title", `Entry #${index}`);
  setText("details-status", "Loading…", "muted");
  dialog.ariaBusy = "true";
  if (!dialog.open) dialog.showModal();
  updateDetails();
}

export function startDetails() {
  findElement("details-close").addEventListener("click", () => dialog.close());
  dialog.addEventListener("close", () => { if (!dialog.open) setParameters({ entry: "" }); });
  repeatWhileVisible(2000, updateDetails);
  watchParameters(followLocation);
}
