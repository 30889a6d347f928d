// The submissions that were sent, and whose outcome this browser has not learnt. Their content is sent again under
// the same request ID, since a new request could be approved as well. They are in localStorage, so that they outlast
// a reload, a sign-in and the portal's restart, and so that all tabs share them. They hold no signature.

/**
 * @typedef {object} Submission
 * @property {string} id is the request ID
 * @property {"action" | "response"} kind
 * @property {Record<string, string | boolean>} content is the form from which the portal drafts the request
 */

/** @param {string} principal */
const getKeyPrefix = (principal) => `unanswered ${principal} `;

/**
 * Returns the submissions of principal, oldest first.
 * @param {string} principal
 * @returns {Submission[]}
 */
export function listUnanswered(principal) {
  const keys = Object.keys(localStorage).filter((key) => key.startsWith(getKeyPrefix(principal))).sort();
  return keys.flatMap((key) => JSON.parse(localStorage.getItem(key) ?? "null") ?? []); // another tab may have removed it
}

/**
 * Returns the lines of a field without the white space that the portal ignores, and sorted if their order has no meaning.
 * @param {string} name
 * @param {string} text
 */
function listLines(name, text) {
  const lines = text.split("\n").map((line) => line.trim()).filter(Boolean);
  const isSet = name === "resources" || name === "parameters" && !text.trim().startsWith("{");
  return isSet ? lines.sort() : lines;
}

/**
 * Returns the same text for forms that ask for the same.
 * @param {Submission["content"]} content
 */
const formatContent = (content) => JSON.stringify(Object.keys(content).sort().map((name) => [name, listLines(name, String(content[name]))]));

/**
 * @param {string} principal
 * @param {Submission["content"]} content
 */
export const findUnanswered = (principal, content) => listUnanswered(principal).find((other) => formatContent(other.content) === formatContent(content));

/**
 * @param {string} principal
 * @param {Submission} submission
 */
export function addUnanswered(principal, submission) {
  try {
    localStorage.setItem(getKeyPrefix(principal) + submission.id, JSON.stringify(submission));
  } catch {
    throw new Error("This browser cannot store the request's ID, so nothing was sent. Allow storage for this site.");
  }
}

/**
 * @param {string} principal
 * @param {string} id
 */
export const removeUnanswered = (principal, id) => localStorage.removeItem(getKeyPrefix(principal) + id);
