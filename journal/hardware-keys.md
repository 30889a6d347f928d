# FIDO keys and passkeys in the members

## Problem

A policy could not ask for a hardware key, the commands refused `sk-ssh-ed25519`, and a reviewer needed a terminal. [The portal](portal.md) has the browser's side.

## Where the assertion goes

An authenticator signs its own data with the hash of the message, so a signature is 37 to about 1,000 bytes longer than the 64 that a request had room for.

| Option | Verdict |
|---|---|
| A separate entry before the request, as a redemption's proof is | Released devices could still parse the approval. But a certificate would no longer hold all that was signed, a pending request would need its flags stored elsewhere, and every path that carries a request would carry two things. |
| A new request version | The version is in the digest, so a retry with another key would conflict with itself. |
| Bytes between the body and the signature | Chosen. The signed bytes and the digest stay the same, a plain request pays one comparison, and released parsers refuse the entry instead of misreading it. |

The cost is that devices must be upgraded before requesters use such keys. Reviews are not in an approval, so the guess was that reviewers could start at once.
A trial with the fourth release showed otherwise: after a FIDO key's review its `request`, `verify` and `redeem` work, but its `review` reads the history and exits 4. Leaving that review out of the history would be a wrong answer, so reviewers must upgrade first.

A plain Ed25519 key is verified in a batch, over all bytes before the signature. Its holder could have signed an assertion that claims a verified user, so the batch refuses a request that has one.

## No WebAuthn library

No library was tried. A relying party's library has to give its caller the fields, and so decodes the client data as JSON. Go's decoder takes the last of duplicate keys and ignores their case, and its behaviour may change with Go's version. Replay must give the same answer in seven years, and the TypeScript verifier must give it too.
The specification has a limited verification algorithm that compares a prefix. That is 20 lines in each language, on the standard signature code. Both run the same 25 vectors. The signature counter is ignored, since the council may order two requests either way.

`BenchmarkAssertion`, on four shared cores, three runs: 35 to 36 µs for a FIDO Ed25519 key, and 87 to 95 µs for a P-256 passkey. A unit leaves 50 µs for parsing and one signature, so an assertion costs one more unit.

## The origin is part of the key

Members cache that a signature is valid, which needs a key's meaning never to change. An origin that governance could edit would break that, so it is in the key, its ID and its fingerprint. A key's class can change, and only policies read it.

## Rules for a portal

The first plan counted signatures by origin. Two ports of one host share their credentials and, in practice, their operator, so a portal is a host.
The limit is checked when a review arrives, so that the reviewer learns at once, and again at the decision. Without the second check, suspending a reviewer, adding another at the same portal and resuming the first gives that portal two signatures.
A reviewer whose approval does not count could not approve again with a better key, because that was `already_reviewed`. An approval with another class of key, or at another portal, now replaces the first.
Cancellations and withdrawals evaluate no policy, so that no policy can make them too costly. There a passkey may undo only what a passkey did.

## Attestation

| Who verifies it | Verdict |
|---|---|
| The members | X.509 parsing and path building change between Go releases, so replay could differ. The council would also need a governed list of roots. |
| The proposer's command | Reviewers would approve a flag that one administrator has set. |
| The proposer's and each reviewer's command, from a proof in the change | Chosen. The log keeps the proof for auditors, and the state only the flag. |

OpenSSH's software authenticator signs with a real ssh-agent in the tests, but attests nothing. The tests therefore build the attestation file themselves, and no attestation of a real authenticator has been tried.
