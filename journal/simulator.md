# The simulator, and the review of consensus

## Problem

The voting rules had been searched exhaustively only for 4 members and 2 views, without epochs, disks, clocks or liveness. Real
processes cannot replay a failure, and reach a few fault schedules a minute. The simulator and this review were written by a
model that did not write the consensus core, the signer or the mempool.

## Decisions

| Question | Choice | Reason |
|---|---|---|
| What counts as committed? | Any block whose honest commit votes, plus the Byzantine members' keys, make a quorum | A client may hold a certificate that no honest member ever saw. Comparing members' logs misses that fork. |
| Real or fake signatures? | Real, with each result cached for the run | Verification is 20% of the CPU time and signing 10%. Fakes would need a switch in the signer, and would hide a wrong key after a rotation. |
| How do Byzantine members keep up? | Each runs a production replica, and an adversary rewrites its output | A Byzantine member written from scratch needs its own consensus to stay relevant. |
| One fault mix, or one for each seed? | A random subset for each seed | With everything enabled the council is mostly down, and little happens. This was assumed, not measured. |
| Planted bugs | Text edits compiled with `go test -overlay` | No switch in production code. An ordinary test run checks that each edit still applies. |
| Which rollbacks are excused? | Only those for which no honest responder had been delivered a later watermark | The simulator tracks that itself. Asking the production code would excuse its bugs. |

A seed costs 0.43 core-seconds on average (240 seeds, 104 s of CPU). The profile is flat after the signatures, so it was not optimised.

## Bugs found

Random seeds found no bug in production code: about 25,000 during development, and 100,800 on commit `1f25ce3`. Every bug below came from reading the code against the protocol's rules. Bugs 1 to 6
were reproduced by their tests before the fix; the tests of 8 to 11 were written afterwards.

| # | Bug | Effect | Fix | Test |
|---|---|---|---|---|
| 1 | A leader could serve timed broadcasts and drop all other forwards | The council ran at the broadcast budget, 10 requests/s a member, and nobody complained. In the test, 3 s of load at 200/s was not certified 10 s later. | A committed block with spare room proves omission; the member detours and counts the request as overdue | `TestLeaderThatOrdersOnlyBatches` |
| 2 | Signatures waiting for an fsync when a rollback was found were withheld only while the member was an observer | After a slow fsync and a fast rejoin they were released, and could convict an honest member | `BecomeObserver` discards them | `TestSignaturesMadeBeforeRollbackWasFoundAreNeverReleased` |
| 3 | Peers kept a member's highest statement unverified, by member ID | A Byzantine member could leave one for epoch 2^64 − 1. The next holder of the ID then voted after a rollback, undetected. | Once an epoch, drop statements that the member's current key did not sign | `TestByzantineMemberCannotHideRollbackOfItsReplacement` |
| 4 | The rollback check compared votes by rank only | A vote of the same rank for another block counted as known | Compare the statement | `TestStateDoesNotCoverAnotherVoteOfTheSameRank` |
| 5 | Block replies were limited by count, not bytes | 100 small requests/s drew 32 MB/s from one member | 2 MiB/s for each peer | `TestBlockRequestsAreNotAmplified` |
| 6 | A stalled leader resent up to 768 KiB to each peer every 100 ms | A congested link looks like loss, so this would feed congestion. 3.7 MB were sent in 1 s for 0.6 MB of blocks. | 256 KiB/s for each peer | `TestStalledLeaderLimitsRetransmission` |
| 7 | A late watermark of an epoch that the member had left made it an observer | A needless rejoin | Ignore it | `TestLateWatermarkOfAPastEpochCausesNoRejoin` |
| 8 | A Byzantine member could fill other members' vote slots with invalid votes for 64 heights ahead | Two single verifications for each real vote, instead of one batch | Verify at once a statement that is not the sender's own | `TestInvalidVoteOfAnotherMemberIsPenalizedOnArrival` |
| 9 | A forwarded request aliased its frame | One 250-byte request could pin 4 MiB | Copy it | Gone: a member now keeps a whole message, of limited size |
| 10 | A Byzantine member could resend the leader's vote with invalid entries before the real block arrived | The real block was dropped and had to be fetched | The leader's copy replaces an unchecked one | `TestForgedCutOrBatchDisplacesNoGenuineOne` |
| 11 | Forged timed forwards were verified on the consensus goroutine without penalty | CPU time | Charge them to the sender's budget. A penalty would hit an honest sender that knows a newer key. | `TestLeaderTakesNoMoreInlineInputsOfAForger` |
| 12 | A wiped member ran consensus under a retired membership | With leaked retired keys, one Byzantine member could feed it a forged old chain | Bulk catch-up first when `council.json` is ahead of the state | `TestWipedMemberDoesNotRunARetiredMembership` |

The first fix for bug 1 sent omitted requests only through peers. Byzantine peers would then drop a third of them, which would
prolong the rerouting and end in a complaint about an honest leader. The member now sends both ways.

That fix left a leader able to pad its blocks until they looked full; [liveness.md](liveness.md) closes that.

The tests of 7 and 12 were written last, and each fails without its fix. That of 12 also failed with it: catch-up returns when no peer
answers, so a member that was cut off still started under the retired membership. It now waits.

## False alarms

Every failing seed was a fault of the simulator. None was fixed by relaxing a check.

| Symptom | Cause | Fix |
|---|---|---|
| `invalid vote` in 9 of the first 100 seeds | A proposal or vote was durable but not yet sent when its member crashed. The member used it after the restart, and the checker had never seen it. | Count what a restarted member finds in its WAL |
| `no progress` in 5 seeds, of which one was traced; not seen since | Healing restarts a member with a wrong clock, but read the clock step from a status taken before the repair | Read it 200 ms later |
| `invalid commit` and `invalid vote` after relays were added | A relay can put its own vote in a QC without sending the vote to anyone. Reading votes out of QCs missed one case in 4,000 seeds. | Count a vote when the signer releases it |

The second shows a real limit: if a bare quorum includes a member that started with a wrong clock, the council waits until an
operator restarts that member, because only a certified block can confirm the corrected time.

## Is the simulator strong enough?

A clean sweep says little unless the simulator can fail, so it must catch 11 planted bugs. At first the two bugs in new-view
validation needed 91 and 147 seeds, because a Byzantine member forged a new view only when its replica sent one. With forged new views for
any view that a Byzantine member leads, they need 78 and 3.

The 78 was luck. A later change to the timeouts altered the schedules, and the 240 default seeds then missed the new view that ignores a lock:
1 seed in 720 caught it. The adversary now also strips the lock from its replica's real new view, and 22 in 720 do.

Most planted bugs are caught by a local invariant long before they cause a fork. A missing fsync, for example, is masked by the
watermarks, which turn the forgetful member into an observer; only the `lost signature` check shows it.

The default fault mix is weak for liveness. Long recoveries need many failed views in a row, and any restart resets that count. A mix of three
faults found in one minute what 16,592 default seeds did not; see [liveness.md](liveness.md#the-slow-tail-of-the-simulators-recovery-times).

## Coverage of 100,800 seeds at `7d566f6`

| Runs that reached | Share | Events in all |
|---|---|---|
| A commit after a view change | 97.4% | 504,379 |
| A new view whose base was not yet certified | 45.4% | 824,640 |
| Two blocks with one parent | 87.9% | 365,022 |
| A conviction | 56.4% | 93,652 |
| A membership change | 57.9% | 196,973 |
| Bulk catch-up | 54.0% | 223,906 |
| A rejoin | 39.9% | 126,970 |
| A start with lost signatures | 29.3% | 156,283 |
| A proposal through a relay | 22.7% | 224,286 |
| An undetectable rollback | 0.2% | 184 |

Scripted Byzantine members took part in 38.4% of the runs and twins in 25.6%. Each kind of fault was injected in at least 19% of them.

## Results at `7d566f6`

`bulwark-lab simulate --count 100800` at commit `7d566f6`, split over 14 eight-core machines, had no violation. It covered 66,360
runs with 4 members, 33,180 with 7 and 1,260 with 31, and 843 simulated hours. The slowest healed quorum took 3.2 simulated seconds.
A seed costs about 0.38 core-seconds on an AMD EPYC core.

### Recovery time

This is the duration of phase 2 (`Result.HealingTime`) in simulated seconds, at commit `7d566f6`. No run had a violation.

| Runs | p50 | p99 | Maximum |
|---|---|---|---|
| `--count 4000` | 0.05 | 1.18 | 2.20 |

A recovery can exceed 2 s by design. After a restart, members give an absent or Byzantine leader 2 s. After many failed views,
a Byzantine leader has the backed-off view timeout, which is up to 16 times the base. A slow write or a pause just before
the healing raises the timeouts for up to 1.35 s.
