# Gaps that nobody could repair blocked the others, and a shutdown

**Symptom.** With 920 objects gone from the archive, a damaged recent segment waited over 600 s for its repair, instead of 1 s. A member that was told to stop first went through all the gaps.

**Causes.** One pass tried every gap before it looked for new ones, and ignored its context. Each answer "I lack that" also counted as a failure of the peer for ever,
so after a few lost segments every attempt waited 1 s, and a stalled peer cost 128 s.

**Fix.**

- `repairQueue` lists the gaps again after each attempt. A gap that appeared later comes first, and gaps that have failed take turns with those that have not.
- Each gap has its own backoff. Its limit is 15 s plus 1 s for each failed gap, so lost segments cause about one attempt a second, however many there are.
- A refusal counts only during the attempt at that gap. A peer's other failures expire, one in 30 s.
- A member without a state tries only the newest four gaps, since it needs every block from some height to the tip.

**What failed.** Failures first expired by time alone. `TestRepairKeepsItsRelaxedLimits` then never finished: on a slow network they expired faster than the timeouts grew.
They now expire only after more than f peers have refused, which shows that an honest peer answers in time.

| Other option, not built | Why not |
|---|---|
| Newest first among the gaps that are due | The newest 30 lost gaps would take all the time, and an older gap that failed once would starve. |
| Gaps that have failed come last | One transient failure would leave a damaged segment waiting for a backfill of four days. |

**Tests.** `TestLostSegmentsDoNotDelayANewRepair`, `TestRepairStopsAtTheEndOfItsContext` and `TestFailuresOfASourceExpire` fail on the earlier code. They use 40 lost segments and simulated time.
`TestAttemptsAtLostSegmentsHaveABoundedRate` passes there too, and guards against a loop that the faster attempts would allow.
