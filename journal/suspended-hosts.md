# A suspension of all hosts extended approvals

**Problem.** Council time follows the monotonic clock, so that a bad time source cannot expire everything or run the log into the future.
That clock stops while a host is suspended. After a suspension of all hosts for 30 minutes, `exec` used an approval of 5 minutes, although every wall clock was right.
To a member, the suspension looks the same as a step of its wall clock, so the members cannot follow it by themselves.

**Decision.** `GetCouncil` reports the member's wall clock, its council time, and the council time of its last step forward. The client sends no redemption if its own clock
and those of f + 1 members are over 3 s past the expiry. `Guard.CheckUnexpired` applies the same test just before the action. The log's time does not move.

| Option | Verdict |
|---|---|
| The device's clock alone | A device with a fast clock could redeem nothing. |
| The members' clocks alone | Ten faulty members and one stepped clock, which the threat model allows, could block every redemption. |
| The f + 1 answers of the confirmation, as first planned | One faulty member among the nearest reports an early time, and the approval is used. The client now asks until f + 1 agree either way. |
| Compare every approval with the wall clocks, as first planned | A new approval has the log's time, so it would be expired at once, and nothing could be redeemed until the members restart. The time of the step exempts later approvals. |
| Refuse whenever the clocks say so | An ordinary late redemption would no longer be logged. It is still sent if a certified header is past the expiry, since the council then denies it. |

A redemption within its use window makes no further call: the test ends at the local clock. A device with a fast clock uses the reports of its last confirmation,
and calls only if it has none from the last 30 s. A retry with the ID of a logged redemption is looked up first, so it still gets its answer.

**Wrong guess.** I first took the local time from `Client.Now`. That is corrected by certified headers, so it omits the suspension too.

**Limits.** A JSON client that redeems without this package gets no such check. Neither does a log that is ahead of the clocks, where the device's clock is before every expiry.
Review periods, leases, freezes and quotas run in log time, so a suspension prolongs them until the members restart.

The exemption of later approvals does not cover one with `--not-before`, whose window is a time of day. [A check on real processes](independent-attacks.md) ran such an action 40 s after its window.

## Time windows

A policy reads log time too. With a permit that ended in 10 minutes, and a step of 30 minutes on four real members and the client,
a new request was approved and `exec` ran it. The exemption of approvals from after the step let it pass.

**Decision.** From rules version 5 each member logs how far its wall clock is ahead, and the state keeps the lag that f + 1 reach. One of the two times is true, and nobody knows which.
So a request whose policies read `time` is evaluated at both. If they disagree, it is denied with `policy_error`, which is accurate whichever clock is right.
A member withholds the exemption from devices until the lag is logged, so a request that a leader orders before the statements ages by the wall clocks.
It is then worth no more than one from just before the suspension, when the window was still open. Delaying the votes for it would also delay the statements behind it.

| Option | Verdict |
|---|---|
| Follow a step that a quorum of wall clocks shows | A shared time source could move the log years ahead, which cannot be undone. |
| Read `CLOCK_BOOTTIME` | It counts a suspension by the kernel, but not a paused or restored virtual machine. |
| Let the device refuse every approval while the clocks disagree | Nothing could be redeemed until the members restart, and `request` would still print an approval. |
| Deny whatever reads `time` | One forbid with a date would stop every action that it covers, break-glass included. |
| Require the reports of a quorum | Ten faulty members could hide the lag if one honest member had not been suspended. With f + 1, they and one stepped clock can cause denials near the end of a window, until that clock is repaired. |

**Cost.** Without a lag, an evaluation has one more comparison. With one, policies that read `time` take twice their charge.

**Tests.** `enforce/suspension_test.go` and `TestStepTimeIsThatOfTheLastStepForward`. Five in that file failed before the change, and another checks a fast device.
`TestTimeWindowEndsWithAStepOfAllClocks` runs real members, and `time_lag_test.go` in `state` and `policy` has the rules.
