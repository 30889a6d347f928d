# After an overload, a call stayed at a frozen member for over a second

CI found it: `TestEmptyBudgetLeavesNoCallWithFrozenMember` failed in 12 of 40 subtests. A model that recorded client histories saw waits of up to 1.5 s on real processes.

**Cause.** With an empty budget, only a member's silence gave a call a free copy. The threshold for silence followed recent latencies, so after an overload it was over a second.
Latency cannot tell a frozen member from a busy one. Resetting `peakSilence` and exempting the first copy from the probe's reserve had both left failures.

**Fix.** `client/liveness.go` pings a member that has calls and has sent nothing for 100 ms. Without an answer in 50 ms plus the round trip, the member is frozen:
it ranks last, and `client/replace.go` replaces its attempts without tokens. The silent members of its site count as frozen until they answer too, or else the copy could
go to one of them and miss the limit of 250 ms. Slow answers raise a member's own timeout, to at most 1 s and for 3 s.

The ping is `OPTIONS *`, which every released member answers. `GetCouncil` would cost a certified header, and an empty submission would count as a refusal in the metrics.

**Cost.** A client sends a member at most ten pings a second, and none while its answers take under 100 ms. In a stall or a long poll that falls to one a second.
A member that is short of CPU can be taken for frozen until its timeout has risen, which copies the calls that only it holds.

**Test.** The same test, unchanged, passed 100 of 100 subtests with `-cpu 2`. The longest wait was 193 ms.
