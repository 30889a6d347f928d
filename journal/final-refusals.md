# Making a refusal final

**Problem.** A member can refuse a request, keep its bytes, and submit them once the cause has ended. The user has seen exit code 1, and
the log gets an approval. `TestFaultyMemberCannotOrderRefusedRequest` showed it for an unregistered key. An [earlier fix](bugs/decisions/refused-request-is-approved.md) covered only honest members.

## Every cause

The list comes from reading each error that `Machine.Check` and the API's admission can return under rules version 5.

| Cause | What ends it | Now |
|---|---|---|
| Unknown principal or key | Its registration | The ID must not be over 2 s older than the key's activation, and members wait until that makes the refusal final. |
| Suspended key, beside an active one | Its resumption | The same |
| Evidence against a key that no member has had | A membership change | The same, with the time at which that key joined |
| A passkey's client data that needs rules version 6 | The switch | The same, with the time of the switch |
| Cost of an action, a review, a use or a fleet | A change of the policy, attributes, leases or reviews | A logged `policy_error` |
| An approval's certificate with an invalid QC | Any member attaches a proof from its log | The honest member attaches it too, so the log decides. |
| A certificate of an entry beyond the log | That entry is logged | `NOT_READY`, unless the entry's time has passed |
| An ID over 5 minutes in the future | Time | The client reports an unknown outcome. |
| Suspended principal; overload; a member that is not ready; a timeout | | Already a logged denial or an unknown outcome |
| Malformed bytes, an ambiguous name, a bad signature, a revoked key, an expired ID, the cost of a change set | Nothing | Unchanged. The request of a revoked key can still be logged, but only as a denial. |

The plan named only keys, cost and future IDs. The invalid QC was a surprise: `WithProof` never verifies the request's own QC, so the refusal held only while every member was honest.
Requiring that QC under the current membership would have left the same gap after a membership change.

## The tolerance

An ID has the client's time, which is left uncorrected within a minute. If a key is valid for IDs from T before its activation on, a client whose clock is up to T behind can use it at once,
and a refusal is final only once the log is T past the ID. No choice of T gives both, because the state cannot tell a kept request from a new one of a slower clock.

| Option | Result |
|---|---|
| T = 0 | Any client that is behind by more than its own latency fails right after an activation. |
| T = 60 s | Every released client works, but no refusal of an unknown key fits the default timeout of 10 s. |
| T = 2 s, chosen | A refusal takes 2 to 3 s, since an idle council commits a block each second. |
| Members remember what they refused | Only one of the f + 1 refusers need be honest, and block validity would depend on local state. Not built. |

Beyond the tolerance, `Submit` signs once more with the time of a certified header, which is safe because the first refusal is final. A released client cannot be made to do that:
it corrects only an error of over a minute. It gets `EXPIRED` with the cause, and works once its clock has passed the activation.

**Who waits.** The plan had members report their log time, and the client compare it. Waiting in the member needs no new field, and also makes the refusals of released clients and of `curl` final.
It holds one of 1,024 slots for at most 5 s. An ID that is further ahead gets `NOT_READY`, with the cause in the message.

**Future IDs** keep the reason `EXPIRED`, since a released client corrects its clock only on that. Such a client still reports them as refused.
I tried `NOT_READY` in the members of the fourth release. Its client then reports an unknown outcome, but never corrects its clock: after a step of one hour it got 0 of the next 30 requests decided, against 29.
A suspension of the members' hosts would stop every such gateway in the same way, until its restart. These programs take any new reason for a final one. The log could instead record each refused ID until its time has passed,
but that is a table which a principal can fill for years, only for programs that an upgrade replaces.
Refusing them in the client before they are sent was
rejected: an earlier call may have sent the same request, and its retry would then claim a final answer.

## Costs

- A request whose ID is at most 2 s old pays one comparison. An older one also pays a lookup, for 5 minutes after an activation.
  In three alternating runs on a loaded machine, `BenchmarkExecute` with 50 policies took 4.2, 4.3 and 5.3 µs an entry before, and 4.8, 3.4 and 3.8 after, with the same allocations.
- On 31 members on one machine, the refusal of an unknown key took 2.4 to 2.6 s, with this program and with those of the second to fourth releases.
- Recording 4,000 new keys takes 5.3 ms on the consensus goroutine (`BenchmarkRecordActivations`, on a shared machine).
- A request that is too costly is charged the limit of its kind, which pays for the estimate. Its reason is `policy_error`, since released programs refuse an unknown reason, and show a dry run's details for this one.

## Tests

`client/final_refusal_test.go` runs three kinds of key against clocks from 50 s behind to 3 minutes ahead. `internal/state/final_refusal_test.go` has the exact boundary, the evidence and the costs.
`TestCertificateWithAnInvalidSignatureIsJudgedByTheLog` covers the certificates, and `TestRefusalOfAReleasedProgramIsFinal` the fourth release's program on real members.

**Changed tests.**

- `TestBadRequestIsRefusedOnceEnoughMembersAgree` allows the 2 s.
- `TestRefusedRequestsDelayNoOtherOnTheirConnection` times the honest request's entry, with the same limit. It had timed the last refusal too.
- `TestRefusalIsUnknownOutcomeWhileMemberHoldsCopy` injects its refusals into the streams, since a real member no longer refuses a key that its state knows.
- A future ID gives an unknown outcome in `TestSubmitSignsNoSecondRequestAfterFutureID` and the script `bad_input`. `TestPromises` checks that outcome as its refusal.
- The tests of costs in `internal/state` and the simulator's search for the costliest action look for the denial in place of the refusal.

## A refusal that a membership change hid

`TestPromises` failed in 1 of 20 runs, because an unregistered key got an unknown outcome without its refusal. The call ended 7 s after its ID: 2 s until the refusal was final, and 5 s for a member that held a copy.
It had therefore ended with `ErrUnrefusedCopy`, whose hint is the refusal. The only code that replaces a hint does so while the client confirms a new membership, and the run had such a change. That cause is inferred, since the
record has no error text. The client now keeps an agreed refusal as the hint, and `TestRetirementDoesNotReplaceAnAgreedRefusal` fails without that.
