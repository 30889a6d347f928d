# Valid passkeys and genuine attestations were refused

**Found by** a model that tested the release with software authenticators in other providers' formats. No real device was tried.

**How it showed.** A passkey whose provider escapes slashes, sorts keys or omits `crossOrigin` beside a further key was enrolled, and could never sign in. The message described an attack.
Attestations from a U2F authenticator, and from OpenSSH 8.4 to 8.6, were refused with a message that blamed the challenge.

**Cause.** Client data had to have the prefix that WebAuthn prescribes, and an attestation had to be `packed`, over the hash of the challenge.

**Fix.** From rules version 6, client data may also be a flat object of strings and booleans with the right values, and no key twice. The TypeScript verifier follows, and both run 11 more vectors.
Under earlier rules such a request is refused without counting as a forgery, since a member that has switched may relay it. Any other format is called unsupported.
An attestation may be `fido-u2f`, and over a challenge of 32 bytes itself.

**Rejected.** A JSON library. Its treatment of duplicate keys, case and escapes would become part of the rules, in every language and version. Two regular expressions define the subset.

**Test.** `TestVerifyWithAssertionChecksEachField`, `TestClientDataInAnotherSerializationNeedsRules6` and `TestAttestationOfU2FOrOfAnEarlierOpenSSHProvesItsKey`.
