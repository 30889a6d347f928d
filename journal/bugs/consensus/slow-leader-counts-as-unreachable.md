# A leader that was short of CPU counted as unreachable

`TestLoadReplacesNoLeaderAndFailsNoHonestRequest` failed in one full CI run, and in 3 of 25 runs on a busy machine.

**Cause.** Each failure began with the complaint "leader is unreachable", within 0.4 s of the start of a flood. Heartbeats leave between two turns of the
consensus goroutine. The leader verifies every forward, so its turns took 250 to 330 ms, while its voters measured a peak delay of 80 to 210 ms.
The timeout allowed 100 ms and one such delay. The extra 100 ms for a busy council did not apply yet, because each member sees only its own part of a flood.

**Fix.** The timeout also allows three times the excess of the peak delay over the usual d. That is zero on machines with spare CPU.
The deadline of a timed request is unchanged, so the bounds of P7 are too.

**Method.** An instrumented build recorded the silence and the timers at each tick, in 24 runs without view changes. The table has the highest share of its
timeout that f + 1 members reached together, in the two worst runs.

| Rule | Share |
|---|---|
| Silence, before | 0.91, 0.87 |
| Silence, with 100 ms more whenever d exceeds the usual d (not taken) | 0.87, 0.65 |
| Silence, now | 0.40, 0.38 |
| A timed request, unchanged | 1.11, 0.87 |
| A timed request, always with the full extension (not taken) | 1.10, 0.83 |

On a separate idle machine, with the test's load in `bulwark-lab`, a leader was replaced in 2 of 32 runs before the fix and in 0 of 32 after it.

**Cost.** A leader that freezes during a shortage of CPU is replaced later, at the latest at the deadline of a timed request.

**What remains.** In one of those runs the leader needed over 2T for a timed request. No extension within the bound of P7 covers that.

**Test.** `TestEachCauseOfComplaintHasItsTimeout/silent_on_slow_machines`.
