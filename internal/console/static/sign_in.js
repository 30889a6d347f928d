import { fetchJSON, postJSON } from "./api.js";
import { findElement, setText } from "./dom.js";
import { handleForm } from "./forms.js";
import { createPasskey, signChallenge } from "./passkey.js";

/** @param {Record<string, string>} fields */
async function enrollPasskey(fields) {
  const principal = fields.principal.trim();
  /** @type {EnrollmentView} */
  const enrollment = await postJSON("api/enrollment", { principal, public_key: await createPasskey(principal) });
  setText("enrollment-fingerprint", enrollment.fingerprint);
  setText("enrollment-file", enrollment.file);
  Object.assign(findElement("enrollment-download"), { href: `data:application/octet-stream;base64,${btoa(enrollment.file)}`, download: `${principal}.enrollment` });
  findElement("enrollment").hidden = false;
  findElement("enrollment").scrollIntoView({ block: "nearest" });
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
  handleForm("enroll", enrollPasskey);
  return new Promise((resolve) => handleForm("sign-in", async () => resolve(await signIn())));
}

// Resolves once the person has signed in. The page keeps its address, so that a link then opens its entry.
export async function waitForSignIn() {
  findElement("console").hidden = true;
  /** @type {IdentityView} */
  const identity = await fetchJSON("api/identity").catch(showSignIn);
  findElement("welcome").hidden = true;
  findElement("console").hidden = false;
  findElement("sign-out").hidden = false;
  handleForm("sign-out", async () => {
    await postJSON("api/sign-out", {});
    location.assign("/");
  });
  return identity;
}
