import { fetchJSON, postJSON } from "./api.js";
import { findElement, setText } from "./dom.js";
import { handleForm } from "./forms.js";
import { createPasskey, signChallenge } from "./passkey.js";

// The last enrollment stays in localStorage until its passkey signs in. A passkey gives its public key only when it is created.
const ENROLLMENT_KEY = "enrollment";

/** @returns {EnrollmentView & { principal: string } | null} */
const loadEnrollment = () => JSON.parse(localStorage.getItem(ENROLLMENT_KEY) ?? "null");

/** @param {EnrollmentView & { principal: string }} enrollment */
function showEnrollment({ principal, file, fingerprint }) {
  setText("enrollment-fingerprint", fingerprint);
  setText("enrollment-file", file);
  Object.assign(findElement("enrollment-download"), { href: `data:application/octet-stream;base64,${btoa(file)}`, download: `${principal}.enrollment` });
  findElement("enrollment").hidden = false;
}

/** @param {Record<string, string>} fields */
async function enrollPasskey(fields) {
  const principal = fields.principal.trim();
  /** @type {EnrollmentView} */
  const enrollment = await postJSON("api/enrollment", { principal, public_key: await createPasskey(principal) });
  showEnrollment({ ...enrollment, principal });
  findElement("enrollment").scrollIntoView({ block: "nearest" });
  localStorage.setItem(ENROLLMENT_KEY, JSON.stringify({ ...enrollment, principal }));
}

/** @returns {Promise<IdentityView>} */
async function signIn() {
  /** @type {ChallengeView} */
  const { challenge } = await postJSON("api/sign-in/challenge", {});
  return postJSON("api/sign-in", await signChallenge(challenge));
}

/** @returns {Promise<IdentityView>} */
function showSignIn() {
  findElement("welcome").hidden = false;
  const enrollment = loadEnrollment();
  if (enrollment) showEnrollment(enrollment);
  handleForm("enroll", enrollPasskey);
  return new Promise((resolve) => handleForm("sign-in", async () => resolve(await signIn())));
}

// Resolves once the person has signed in. The page keeps its address, so that a link then opens its entry.
export async function waitForSignIn() {
  findElement("console").hidden = true;
  /** @type {IdentityView} */
  const identity = await fetchJSON("api/identity").catch(showSignIn);
  if (loadEnrollment()?.fingerprint === identity.fingerprint) localStorage.removeItem(ENROLLMENT_KEY);
  findElement("welcome").hidden = true;
  findElement("console").hidden = false;
  findElement("sign-out").hidden = false;
  handleForm("sign-out", async () => {
    await postJSON("api/sign-out", {});
    location.assign("/");
  });
  return identity;
}
