// The calls to WebAuthn. Binary values are in base64, as Go's JSON has them.

// ES256 is the one algorithm whose public key the portal can recover from a signature.
const ES256 = -7;

/** @param {string} text */
const decodeBase64 = (text) => Uint8Array.from(atob(text), (character) => character.charCodeAt(0));

/** @param {ArrayBuffer} bytes */
const encodeBase64 = (bytes) => btoa(String.fromCharCode(...new Uint8Array(bytes)));

/** @param {number} size */
const createRandomBytes = (size) => crypto.getRandomValues(new Uint8Array(size));

/** @param {() => Promise<Credential | null>} call */
async function callAuthenticator(call) {
  if (!window.PublicKeyCredential) throw new Error("This browser offers no passkeys on this page.");
  const credential = await call().catch((error) => {
    if (error.name === "NotAllowedError") return null;
    throw error;
  });
  if (!(credential instanceof PublicKeyCredential)) throw new Error("The passkey was not used, so nothing was signed.");
  return credential;
}

/**
 * Creates a passkey, and returns its public key.
 * @param {string} principal
 */
export async function createPasskey(principal) {
  const { response } = await callAuthenticator(() => navigator.credentials.create({
    publicKey: {
      rp: { id: location.hostname, name: "Bulwark Council" },
      // Under the ID of an earlier passkey, the authenticator would replace it before the new one is registered.
      user: { id: createRandomBytes(16), name: principal, displayName: principal },
      challenge: createRandomBytes(32),
      pubKeyCredParams: [{ type: "public-key", alg: ES256 }],
      authenticatorSelection: { residentKey: "required", userVerification: "required" },
    },
  }));
  const publicKey = /** @type {AuthenticatorAttestationResponse} */ (response).getPublicKey();
  if (!publicKey) throw new Error("The browser did not give the passkey's public key.");
  return encodeBase64(publicKey);
}

/**
 * Signs challenge with the passkey credentialID or, without one, with any passkey of this host.
 * @param {string} challenge
 * @param {string} [credentialID]
 * @returns {Promise<AssertionBody>}
 */
export async function signChallenge(challenge, credentialID) {
  const credential = await callAuthenticator(() => navigator.credentials.get({
    publicKey: {
      challenge: decodeBase64(challenge),
      userVerification: "required",
      allowCredentials: credentialID ? [{ type: "public-key", id: decodeBase64(credentialID) }] : [],
    },
  }));
  const response = /** @type {AuthenticatorAssertionResponse} */ (credential.response);
  return {
    challenge,
    credential_id: encodeBase64(credential.rawId),
    authenticator_data: encodeBase64(response.authenticatorData),
    client_data_json: encodeBase64(response.clientDataJSON),
    signature: encodeBase64(response.signature),
  };
}
