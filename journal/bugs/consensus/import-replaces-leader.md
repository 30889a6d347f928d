# An import of the documented size replaced correct leaders

A model that tested the documented limits found it. Eight imports of 31,250 scattered names caused 13 to 20 view changes in an idle council on a busy machine.

**Cause.** The members' logs gave three causes.

| Complaint | Why | Fix |
|---|---|---|
| The leader is unreachable. | Applying the import wrote a row for each name, to detect stale proposals. The rows hold the entry's index, so the consensus goroutine wrote them, and sent no heartbeat meanwhile. | Under rules version 4 a large change set is one row with a sorted list, which the background check prepares. |
| No block was committed. | That timeout did not allow for the voters' check. | It adds the check time of a timed proposal. The check also counts as a busy council, within the existing extension. |
| A timed request is late. | The leader leaves the proposal out until its check ends, but followers allowed a fixed 506 ms for both checks. | A follower makes the same check. Its timer waits for that, and then allows three times as long. |

All runs had 4 members on 2 or 20 cores, at a load average of 60 to 180 on 32.

| Code | View changes in a run |
|---|---|
| Without these fixes | 6, 16, 22 |
| The first two | 2, 8, 8, 9, with late requests as the only cause in the two runs examined. Two more runs stopped at a review that was not accepted, for a reason that was not captured. |
| All three | 0, 0, 0 |

One more run beside three requesters had no view change, but neither had the third release's beside it.

**Cost.** A follower that times a large proposal checks it twice. On slow machines a faulty leader can delay that one proposal for longer. The names of
each large change set stay in the state for 7 days, even if a later one repeats them.

**Requests behind the check.** Their deadline grew by at most T, so a check that took longer than about 2T still replaced the leader. Timers now pause once the member's own check of
a block has taken T, until it has ended and for as long again, up to 3 s in all. A timer pauses only for the checks that had begun when it started and for one more, under all leaders together.
So a faulty leader cannot censor behind repeated checks. With a colluding administrator it gains about twice each of those checks, less T, which is nothing if a check takes under 125 ms.

**What remains.** A block whose check takes over 3 s is too old for votes. Requests wait for the check under any leader. Only applying a change set over several blocks would end both.
`TestLargeProposalsDelayNoRequestBeyondTheBound` is an expected failure for the wait.

**Tests.** `TestLargeChangeSetIsRecordedOutsideTheConsensusGoroutine` and `TestEachCauseOfComplaintHasItsTimeout`. `TestSlowChangeSetCheckReplacesNoLeader` runs whole members, and failed with checks of 0.6 and 1.5 s.
`TestCensoringLeaderIsReplacedAfterAChangeSetCheck` covers the limit. The tests of the timers of single requests [went with those timers](../../changed-tests.md#every-test-of-the-fourth-release-that-is-gone).
