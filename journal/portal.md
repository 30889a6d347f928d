# A portal without keys or storage

**Problem.** An on-call reviewer needed a terminal. A web server that signs for people would be a single point of approval.

The portal drafts a request, the passkey signs its hash, and the members verify the assertion. Reads use the grant that a passkey signs at the sign-in.

## Finding the key at the sign-in

A WebAuthn assertion holds a credential's ID but not its public key, and a read grant must name the key.

| Option | Result |
|---|---|
| A database of credentials in the portal | It would need backups, and a lost one would lock everybody out. |
| The browser's storage | A passkey that is synchronized to a new phone would not work there. |
| The credential's ID in the council's registry | It needs a new field, and a lookup that anonymous callers could use to list people. |
| **Recover the key from the ECDSA signature** | Chosen. It gives two candidates, and the council says which is registered. |

Recovery limits the portal to ES256, which every passkey provider offers. Members charge a connection for each unknown key, so sign-ins have their own connections and a rate limit.
The WebAuthn libraries for Go centre on stored credentials and attestations. The portal has neither, and repeats the members' own check, so it uses none.

## One console for each session

Sharing the console's caches would let one person read another's entries, so each session has its own, at a sixteenth of the size. The overview is the same for every principal, and one poll serves all.
It uses the grant of whoever looked last, because the portal has no key. A session's key is checked every 10 s, or a revoked person could keep watching that shared overview.

## What was wrong at first

- The first version turned off the refresh of the decisions, to spare the members. A screenshot then showed `pending` for a request that the reader had just approved. It now refreshes every 30 s and after each submission.
- `SameSite` does not separate `north.example` from `south.example`, so the portal also checks `Origin` and `Sec-Fetch-Site`.
- A compromised portal could put a file key, or a passkey of another host, into an enrollment, and show its fingerprint. That escaped the limit on one portal. `governance enroll` now needs the source that the owner names.
- A new draft after a timeout has a new ID, and both could be approved. The page keeps the signed draft, and sends that again.

The page's types are JSDoc comments that `tsc` checks, so the binary embeds the source and needs no build step.

**Tests.** `TestEnrollRequestAndReviewWithPasskeysInChromium` runs two portals over HTTPS, a notifier and four members, with a virtual authenticator at 390 pixels. `internal/console/portal_test.go` has the refusals. No real phone or other browser was tried.
