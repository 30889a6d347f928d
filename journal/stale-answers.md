# The stale answers that the quorum reads had left

[Quorum reads](quorum-reads.md) covered "not found", "pending" and "unused". A model that had written none of that read the remaining caveats, and each error path of
[final refusals](final-refusals.md). In every row, f Byzantine members and one honest member that lags were enough. Each has a test in `client/stale_answer_test.go` that failed first.

| Wrong answer | Fix |
|---|---|
| The policy, the registry, a key's roles and a dry run lacked a certified change. | A quorum must give the same answer. Honest members differ only while that very answer changes, and the call then repeats. |
| A reader who had just been added, resumed or given a role was refused. | Those refusals need a quorum. |
| A search lacked the last 3 s. Worse, a full page from a current member and an empty one from a shorter log left a gap that no later page filled. | The client takes the log size from a quorum, and every scan starts there. A member with a shorter log refuses. |
| A repeated `Submit` returned "pending" after the decision. | See below. |
| `Submit` got two approvals. A member that resumes from a suspension of over 5 minutes takes a new ID for one in the future. The client read f + 1 such refusals as "older than its key", and signed again. | `EXPIRED` needs a quorum for a submission. |

The proxy's check before it reads a body keeps f + 1 members for an acceptance (`ScreenRedemption`), since the redemption that follows decides.

## A repeated submission

The client cannot tell a retry from a first attempt by the entry.

| Option | Verdict |
|---|---|
| Ask a quorum if the entry is older than the call | It is wrong by the error of the client's clock, or by the 3 s that a leader may add. |
| Remember the requests that this client has sent | It misses a retry from another process. |
| Ask a quorum for every pending answer | The bound on a request's wait would depend on 21 members instead of one. |
| Ask a quorum unless the ID is known to be new | Chosen. `Submit` knows that of an ID that it makes, and `SubmitNew` lets a caller say so. |

The second round repeats the request as a unary call and is routed as a read, because silent members are then replaced without the retry budget. A member's unary `Submit` now waits for its voted blocks before
any "pending", since the commit that it has waited for may be that of an earlier call (`TestSubmitReturnsNoPendingEntryThatAVotedBlockDecides`).

## Refusals

- One unauthenticated connection could hold all 1,024 slots in which refusals wait, with IDs in the future. Every other unknown key, and each retry by a suspended key, then got `OVERLOADED`.
  Without a slot, a member now answers at once: finally if the log has passed the ID, and otherwise with `NOT_READY` (`TestUnknownKeysDelayNoOtherRefusalOrRetry`).
- A dry run approved an ID that was older than its key, which `Submit` refuses (`TestDryRunRefusesAnIDThatIsOlderThanItsKey`).

## What these fixes left

Only the second test is still an expected failure.

| Test | Why it failed |
|---|---|
| `TestRedemptionWithoutApproverProofsNeedsTheSurplusApprover` | Voters would have to refuse every older approval until f + 1 members had logged the end of their scans, which stops such redemptions for that long. It is [fixed since](approver-proofs.md), with statements of the scans' progress. |
| `TestReleasedProgramReportsNoRefusalOfAFutureID` | A released program corrects its clock only after `EXPIRED`, so members cannot answer with another reason. |
| `TestFreezeThatWasEndedAndStartedAgainBeforeRules5HasEnded` | The earlier state has no start index, and the log has no index by resource. Reporting no state would hide a renewed lease that is in force, whereas this resource is at least restricted again. `audit report` is right. |

## What held

On 7 real members, with two paused or killed, every read, retry and refusal of an expired ID took under 0.4 s. In five random runs of leases, freezes, fleets and uses, three of them across an upgrade from the second,
third and fourth release, `get` and `audit report` agreed with a model of the leases and freezes, except for the last row above.

## A slower benchmark

In alternating runs on a loaded machine, `BenchmarkExecute` with 1,000 policies for one action took 19.1, 19.3 and 19.2 µs an entry at `12dbf6b1`, and 21.1, 20.7 and 22.2 now. With 50 policies it went from
3.7 to 4.4 µs to 3.5 to 3.7. The allocations are the same. One guess was the larger `rule` struct, of 528 bytes instead of 464, but the loop over the scopes alone is no slower. The cause was not found.

## Changed tests

`TestColdAgreementAsksNearestMembers` uses `GetKeyOwner` as its read from f + 1 members. `TestPromises` sends a request with a new ID through `SubmitNew`, and its retries and duplicates through `SubmitSigned` as before.
