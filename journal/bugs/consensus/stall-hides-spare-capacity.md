# After a short stall, withheld calls waited 2 s

The model that traced [the mute leaders](light-clients-wait-after-mute-leaders.md) found it: a stall of 640 ms beside ten withholding members and a slow leader cost 1.9 to 2.2 s, against a bound of 1.2 s.

| Cause | Fix |
|---|---|
| A member took the waits of a stall for 1.5 s of congestion. | They count for 100 ms, plus twice the time that the backlog has taken to drain. A gap within 5 s of a late commit is no stall, because members that are short of CPU have such gaps all the time. |
| The client took the stall for the council's latency, so calls were overdue after twice its length. | It takes the lowest recent latency, and gives members 100 ms after the stall. |
| A member that reported no capacity was asked again after 1 s. | The interval is a quarter of the time since the stall, from 100 ms to 1 s. |

The longest wait is now 0.90 to 1.03 s in 26 runs of simulated time.

**What failed.** Ignoring the probe's delay altogether made a light client on a link of 800 ms send 6.1 submissions a request instead of 2.4, since each of its probes looks like a stall.

**Cost.** That client sent 2.9 in one run. A busy client on the same link, and both on one of 400 ms, send as many as before.

**Seen by reading.** `endProbe` makes the next probe due if `resumedAt` equals its own time. After a success those are two readings of the clock, which are equal only in simulated time.
It was left, because the repair adds ten copies from each light client just after a stall.

**Tests.** `TestWithheldCallsMeetBoundAfterShortStall`, formerly an expected failure.
