# A review of the fixes for crashes, halts and wrong answers

A review by a model that wrote none of the fixes. It read the changes since 27bbcc9 for six kinds of fault: input that reaches a panic,
a halt by one Byzantine member, superlinear or unauthenticated work, a leader that stops its successor, validity that depends on the
committed height or on a truncated key, and a tool that stays on a membership or forgets one. Each finding had a failing test before its fix.
It did not read the mempool, the pacemaker or the relay, which were being rewritten.

## Findings

| Fault | Measured | Test |
|---|---|---|
| Any principal could stop the auditors for good. The council logs a non-administrator's proposal as denied and unread. `audit` and the console then parsed its policy for the diff, without the cost limit, and each nested `has a.b` doubles that work. | 18 levels, 250 bytes: 11,000 times a plain policy | `TestDeniedPolicyIsDescribedInLinearTime` |
| `audit` assembled the uploads of a proposal that the council had denied unread, also another principal's. 8 KiB can cite 7.5 MiB. | | `TestUnreadProposalGetsNoChangesFromUploads` |
| Rules version 3 remembered only the last proposal to revoke a key. After a duplicate was cancelled, `suspend` and `resume` reactivated the key. | | `TestCancellingOneOfTwoRevocationsKeepsTheOtherInEffect` |
| The proxy asked the council to prove every forged certificate of an unknown or retired membership, at the device's expense. | 600 calls at once for 600 forgeries | `TestForgedCertificatesCauseOneProofAtATime` |
| The proxy parsed a certificate's transitions before any signature, and then dropped them. | 199 times a plain refusal | `TestTransitionsOfAnUnverifiedCertificateAreNotParsed` |
| The proxy held 1 MiB of header for any number of connections. | | `TestProxyBoundsAllUnfinishedHeadersTogether` |
| A CSV export could not resume after a fleet of several rows, which any principal can log: it compared lines with entries, and called its own file edited. | | `TestCSVOfLargeFleetsIsBoundedAndResumes` |
| A query on `resource` in CSV missed fleets. | | `TestCSVHasARowForEachResourceOfAFleet` |

The first two share a cause: the cost limits protect members, and a denied entry has passed none of them. It found no new panic, halt,
stopped successor or dependence on the committed height. `FuzzDeniedProposalCanBeExported` found nothing in 39,000 inputs. Its first
400,000 proved nothing, because an invalid request ID made it skip each one.

## Choices

| Problem | Rejected | Chosen |
|---|---|---|
| The policy diff | The council's limit of 50 ms: 500 bytes could still cost every audit that. No diff for a denied entry: `FormatChange` has no entry, and reviewers' tools need the bound too. | 4 µs of estimate a byte, where the example needs 0.13. Above it the diff says that the rules were not compared. |
| Two revocations | A row for each proposal: cancelled ones pile up, or each write scans 256 for each of 8,192 keys. | One row, which counts until the later deadline once two were pending. It errs towards suspending a key, which one administrator can do anyway. |
| Unknown memberships | One shared update of the council, and then a refusal: lagging members would make a genuine certificate a 403. | One proof at a time, and 64 MiB of waiters. A flood can still delay the first certificate of a new membership, until any other call follows the change. |
| Headers | A limit on connections locks everyone out cheaply. Closing the largest would pick a fleet's certificate. | Close the oldest unfinished header above 32 MiB. Above 4,096 connections without a running handler, close the oldest. |
| CSV | Repeating every cell: 64 MB for one denied request | A cell above 1 KiB is not repeated, and a chunk is written in parts of 8 MiB. |

## What a later reading found

| Fault | Fix | Test |
|---|---|---|
| A member that had voted for a registration, a resumption or a new role, and not yet committed it, refused for good | Those refusals wait for the voted blocks, as "not found" does. A submission then gets `NOT_READY`, so the client resends it. Waiting inside admission was rejected: one unknown signer would stall a gateway's stream. | `TestRefusalsWaitForTheBlocksThatTheMemberHasVotedFor` |
| The proxy's idle connections were unbounded. So were those of a refused request whose body never came, which `net/http` counts as active. | A connection is evictable whenever no handler runs. | `TestProxyClosesTheOldestIdleConnections` |
| The PAM recipe's `sudoers` gave the group `sudo` every command, also on a host with narrower rules | It has only defaults. PAM still cannot see the command. | `TestSudoApprovalAllowsOnlyTheCommandsOfTheHost` |
| The simulator demanded a rejoin after a rollback that only a retired key showed | It ignores retired keys, as members do. | `TestRollbackThatOnlyARetiredKeyShowsIsUndetected` |

## Does each fix have a test?

It reverted 39 fixes one at a time, with one or two text edits each, and ran the test that should fail. All but one failed.
Nothing noticed an estimate before the signature in the API's admission; `TestForgedRequestsAreNotEstimated` now does. The 39 include
two tests that it had added first: for the 503 after a redemption whose approval cannot be verified again, and for the prediction
for a superseded membership proposal.

`TestSearchInChromium/phone` failed 3 times in 60 runs that shared one core. A listener showed that the click had hit the form: the
page had moved after the lookup of the button's coordinates. The test now presses the button with the keyboard. Other browser tests still click.
