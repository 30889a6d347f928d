// The portal's forms that sign: a new request, and the response to a pending one.

import { ResponseError, postJSON } from "./api.js";
import { findDialog, findElement, setText } from "./dom.js";
import { findForm, handleForm } from "./forms.js";
import { getParameter, setParameters, watchParameters } from "./location.js";
import { signChallenge } from "./passkey.js";

/** @type {Record<string, string>} */
const CONFIRMATIONS = { approve: "Your approval is logged.", deny: "Your denial is logged.", cancel: "Your request is cancelled." };

/** @type {IdentityView | undefined} */
let identity;

/**
 * The signed drafts whose outcome is unknown, by their content. The same content is sent again
 * under the same ID, since a new draft could be approved as well.
 * @type {Map<string, AssertionBody>}
 */
const unansweredDrafts = new Map();

/**
 * Has the portal draft a request, signs it, and returns its verified outcome.
 * @param {string} formID
 * @param {string} path
 * @param {object} content
 * @returns {Promise<SubmissionView>}
 */
async function signAndSubmit(formID, path, content) {
  const key = JSON.stringify(content);
  let assertion = unansweredDrafts.get(key);
  if (!assertion) {
    /** @type {ChallengeView} */
    const { challenge } = await postJSON(path, content);
    setText(`${formID}-status`, "Confirm with your passkey.", "muted");
    assertion = await signChallenge(challenge, identity?.credential_id);
  }
  setText(`${formID}-status`, "Waiting for the council…", "muted");
  unansweredDrafts.delete(key);
  return postJSON("api/submit", assertion).catch((error) => {
    if (error instanceof ResponseError && error.status < 500) throw error;
    unansweredDrafts.set(key, assertion);
    throw new Error(`The outcome is unknown. ${error.message} Send it again unchanged, which cannot make it count twice.`);
  });
}

/** @param {Record<string, string>} fields */
async function submitAction(fields) {
  const submission = await signAndSubmit("request", "api/drafts/action", { ...fields, urgent: "urgent" in fields, break_glass: "break_glass" in fields });
  if (submission.outcome === "denied") throw new Error(`Denied in entry #${submission.index}: ${submission.explanation}`);
  setText("request-status", "");
  findForm("request").reset();
  findDialog("request-dialog").close();
  setParameters({ entry: submission.index });
}

/**
 * @param {Record<string, string>} fields
 * @param {string} response
 */
async function submitResponse(fields, response) {
  const index = getParameter("entry");
  const submission = await signAndSubmit("response", "api/drafts/response", { ...fields, index, response });
  const subject = index === getParameter("entry") ? "" : `Entry #${index}: `;
  if (submission.outcome === "denied") throw new Error(`${subject}It did not count: ${submission.explanation}`);
  setText("response-status", subject + CONFIRMATIONS[response], "good");
  findForm("response").reset();
}

/**
 * Offers the responses that the reader can make to entry, and returns whether there is one.
 * @param {Omit<DetailsView, "certificate">} entry
 */
export function offerResponses(entry) {
  const isOpen = identity !== undefined && entry.kind === "action" && entry.outcome === "pending" && !entry.is_history_unknown;
  const mayReview = isOpen && entry.review_command !== "";
  // A denial withdraws the reader's approval.
  const mayDeny = mayReview || isOpen && (entry.history ?? []).some((step) => step.kind === "review" && step.principal === identity?.principal);
  const mayCancel = isOpen && entry.principal === identity?.principal;
  findElement("approve").hidden = !mayReview;
  findElement("deny").hidden = !mayDeny;
  findElement("cancel").hidden = !mayCancel;
  findElement("response").hidden = !mayDeny && !mayCancel;
  return mayDeny || mayCancel;
}

/**
 * @param {IdentityView} signedIn
 * @param {() => void} refreshPage is called after each submission
 */
export function startSigning(signedIn, refreshPage) {
  identity = signedIn;
  findElement("new-request").hidden = false;
  findElement("new-request").addEventListener("click", () => findDialog("request-dialog").showModal());
  findElement("request-close").addEventListener("click", () => findDialog("request-dialog").close());
  handleForm("request", (fields) => submitAction(fields).finally(() => { refreshPage(); }));
  handleForm("response", (fields, response) => submitResponse(fields, response).finally(() => { refreshPage(); }));
  // Nobody may respond to an entry that the dialog does not show yet.
  let shownIndex = "";
  watchParameters(() => {
    if (shownIndex === getParameter("entry")) return;
    shownIndex = getParameter("entry");
    findForm("response").reset();
    findElement("response").hidden = true;
    setText("response-status", "");
  });
}
