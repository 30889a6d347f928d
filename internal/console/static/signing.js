// The portal's forms that sign: a new request, and the response to a pending one.

import { postJSON } from "./api.js";
import { createElement, createField, findDialog, findElement, renderIfChanged, setText } from "./dom.js";
import { findForm, handleForm, limitByteCount } from "./forms.js";
import { getParameter, setParameters, watchParameters } from "./location.js";
import { signChallenge } from "./passkey.js";
import { addUnanswered, findUnanswered, listUnanswered, removeUnanswered } from "./unanswered.js";

/** @typedef {import("./unanswered.js").Submission} Submission */

/** @type {Record<string, string>} */
const CONFIRMATIONS = { approve: "Your approval is logged.", deny: "Your denial is logged.", cancel: "Your request is cancelled." };

const MAX_JUSTIFICATION_BYTES = 1024;

const FORM_IDS = { action: "request", response: "response" };

/** @type {IdentityView} */
let identity = { principal: "", credential_id: "", fingerprint: "" };

// The ID of the submission for which each form waits.
const awaitedIDs = { action: "", response: "" };

const listUnknownOutcomes = () => listUnanswered(identity.principal).filter((submission) => submission.id !== awaitedIDs[submission.kind]);

/** @param {string} index */
const findUnknownResponse = (index) => listUnknownOutcomes().findLast((submission) => submission.content.index === index);

function openRequestDialog() {
  if (findForm("request").ariaBusy !== "true") setText("request-status", "");
  setText("late-status", "");
  findDialog("request-dialog").showModal();
}

/**
 * Opens the form in which submission can be sent again.
 * @param {Submission} submission
 */
function showSubmission({ kind, content }) {
  if (kind === "response") {
    setParameters({ entry: String(content.index) });
    return;
  }
  for (const [name, value] of Object.entries(content)) {
    const field = /** @type {HTMLInputElement} */ (findForm("request").elements.namedItem(name));
    if (typeof value === "boolean") field.checked = value;
    else field.value = value;
  }
  openRequestDialog();
  setText("request-status", "Send it again unchanged to learn its outcome. That cannot make it count twice.", "muted");
}

/** @param {Submission} submission */
function createNotice(submission) {
  const { id, kind, content } = submission;
  const [firstResource, ...others] = String(content.resources).trim().split("\n");
  const subject = kind === "response" ? `${content.response} entry #${content.index}` : `${content.action} ${firstResource}${others.length ? " and others" : ""}`;
  return createElement("div", { className: "card" }, createElement("span", { className: "warning" }, `The outcome of your request ${id} is unknown:`),
    createField(subject), createElement("button", { onclick: () => showSubmission(submission) }, "Open to send it again"));
}

function renderUnknownOutcomes() {
  const submissions = listUnknownOutcomes();
  findElement("unknown-outcomes").hidden = submissions.length === 0;
  renderIfChanged(findElement("unknown-outcomes"), submissions, () => submissions.map(createNotice));
}

/**
 * Has the portal draft a request, signs it, and returns its verified outcome. Only that answer ends an unknown
 * outcome: an error status may come from a load balancer, and says nothing about an earlier attempt.
 * @param {Submission["kind"]} kind
 * @param {Submission["content"]} form
 * @returns {Promise<SubmissionView>}
 */
async function signAndSubmit(kind, form) {
  const statusID = `${FORM_IDS[kind]}-status`, earlier = findUnanswered(identity.principal, form), content = earlier?.content ?? form;
  let sentID = earlier?.id;
  try {
    /** @type {DraftView} */
    const draft = await postJSON(`api/drafts/${kind}`, { ...content, retry_id: sentID });
    setText(statusID, "Confirm with your passkey.", "muted");
    const assertion = await signChallenge(draft.challenge, identity.credential_id);
    addUnanswered(identity.principal, { id: draft.id, kind, content });
    sentID = awaitedIDs[kind] = draft.id;
    setText(statusID, "Waiting for the council…", "muted");
    /** @type {SubmissionView} */
    const submission = await postJSON("api/submit", assertion);
    removeUnanswered(identity.principal, draft.id);
    return submission;
  } catch (error) {
    if (!sentID || !(error instanceof Error)) throw error;
    throw new Error(`The outcome is unknown. ${error.message} Send it again unchanged, which cannot make it count twice.`);
  } finally {
    awaitedIDs[kind] = "";
    renderUnknownOutcomes();
  }
}

/** @param {Record<string, string>} fields */
async function submitAction(fields) {
  const submission = await signAndSubmit("action", { ...fields, urgent: "urgent" in fields, break_glass: "break_glass" in fields });
  if (submission.outcome === "refused") throw new Error(submission.explanation);
  if (submission.outcome === "denied") throw new Error(`Denied in entry #${submission.index}: ${submission.explanation}`);
  setText("request-status", "");
  findForm("request").reset();
  findDialog("request-dialog").close();
  // The reader may have opened another request in the meantime.
  if (getParameter("entry")) setText("late-status", `Your request is ${submission.outcome}, in entry #${submission.index}.`, "muted");
  else setParameters({ entry: submission.index });
}

/**
 * Shows on the page the error of a form whose dialog was closed before it, and throws it.
 * @param {boolean} isFormVisible
 * @param {Error} error
 * @returns {never}
 */
function reportLateError(isFormVisible, error) {
  if (!isFormVisible) setText("late-status", `Your last submission: ${error.message}`, "bad");
  throw error;
}

/**
 * @param {Record<string, string>} fields
 * @param {string} button is a response, or "retry" for the one whose outcome is unknown
 */
async function submitResponse(fields, button) {
  const index = getParameter("entry");
  const content = button === "retry" ? findUnknownResponse(index)?.content : { ...fields, index, response: button };
  if (!content) return; // another tab has learnt the outcome
  const submission = await signAndSubmit("response", content);
  const subject = index === getParameter("entry") ? "" : `Entry #${index}: `;
  if (submission.outcome === "refused") throw new Error(subject + submission.explanation);
  if (submission.outcome === "denied") throw new Error(`${subject}It did not count: ${submission.explanation}`);
  setText("response-status", subject + CONFIRMATIONS[String(content.response)], "good");
  findForm("response").reset();
}

/**
 * Confirms each response with an unknown outcome that history shows to be accepted.
 * @param {StepView[]} history
 */
function confirmLoggedResponses(history) {
  for (const { id, kind, content } of listUnknownOutcomes()) {
    if (kind === "response" && history.some((step) => step.id === id && step.principal === identity.principal && step.outcome === "accepted")) {
      removeUnanswered(identity.principal, id);
      setText("response-status", CONFIRMATIONS[String(content.response)], "good");
      renderUnknownOutcomes();
    }
  }
}

/**
 * Offers the responses that the reader can make to entry, and returns whether an approval is among them.
 * @param {Omit<DetailsView, "certificate">} entry
 */
export function offerResponses(entry) {
  if (!identity.principal) return false;
  confirmLoggedResponses(entry.history ?? []);
  const { may_approve: mayApprove, may_deny: mayDeny, may_cancel: mayCancel, note } = entry.responses;
  const mayRetry = findUnknownResponse(entry.index.slice(1)) !== undefined;
  findElement("approve").hidden = !mayApprove;
  findElement("deny").hidden = !mayDeny;
  findElement("cancel").hidden = !mayCancel;
  findElement("retry").hidden = !mayRetry;
  findElement("response").hidden = !mayApprove && !mayDeny && !mayCancel && !mayRetry;
  setText("response-note", note);
  return mayApprove;
}

/**
 * @param {IdentityView} signedIn
 * @param {() => void} refreshPage is called after each submission
 */
export function startSigning(signedIn, refreshPage) {
  identity = signedIn;
  renderUnknownOutcomes();
  addEventListener("storage", renderUnknownOutcomes);
  findElement("new-request").hidden = false;
  findElement("new-request").addEventListener("click", openRequestDialog);
  findElement("request-close").addEventListener("click", () => findDialog("request-dialog").close());
  handleForm("request", (fields) => submitAction(fields)
    .catch((error) => reportLateError(findDialog("request-dialog").open, error)).finally(() => { refreshPage(); }));
  handleForm("response", (fields, response) => submitResponse(fields, response)
    .catch((error) => reportLateError(findDialog("details").open, error)).finally(() => { refreshPage(); }));
  for (const id of Object.values(FORM_IDS)) limitByteCount(id, "justification", MAX_JUSTIFICATION_BYTES);
  // Nobody may respond to an entry that the dialog does not show yet.
  let shownIndex = "";
  watchParameters(() => {
    if (shownIndex === getParameter("entry")) return;
    shownIndex = getParameter("entry");
    findForm("response").reset();
    findElement("response").hidden = true;
    setText("response-status", "");
    setText("response-note", "");
    if (shownIndex) findDialog("request-dialog").close();
  });
}
