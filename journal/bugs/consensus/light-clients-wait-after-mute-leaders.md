# After ten mute leaders, light clients wait beyond the bound

`TestTargets` measured [8.0 s](withholding-beside-slow-leader.md), against a bound of 5 s. With the new request path and [load reports](../../load-reports.md), two runs on separate machines had 3.4 and 3.8 s.

**Method.** Only 3 cores were free, so the lab was built with an overlay that slows Go's clocks and timers ten times. One run of 31 members and 1,000 clients then had a median of 60 ms before the fault,
a stall of 3.6 s, and a longest wait of 6.9 s. Of 25,899 calls, 83 waited over 5 s. A second run shared its cores with a compiler and was overloaded before the fault.

| Calls | Where they waited |
|---|---|
| 52 from the stall | For their answers. The twelve slowest were in a block after at most 3.8 s, and had their certificates about 2 s later. Clients sent 2.8 submissions a request, and each gets an answer with a QC. |
| 31 from after it | 30 were of the busiest principal, with 267 requests a second against a share of 300. The council stayed slow for 5 s, and refused 1,683 submissions for overload. Some of these calls ended 2 s after their block, on an idle council, which suggests that they waited for the retry budget. |

All clients shared one process with three threads, so the first row may overstate their part.

**Attempts at an expected failure.** None exceeded 5 s.

| Model | Longest wait |
|---|---|
| The simulator, with light clients and the skewed load | 3.3 s |
| The simulator, on hosts that need 2.4 times the CPU time, with six copies of each request of the stall; until the commit | 3.8 s, sampled twice a second |
| The real client in simulated time, with a stall of 4.3 s and ten withholding members | 4.7 s |

So members order the backlog in time. No fix was tried: the copies are those of [the start of an overload](light-clients-amplify-start-of-overload.md), which the bound on reaching an honest member needs.

**Ten lying members** were not traced on real processes. `TestWithheldCallsMeetBoundAfterShortStall` was an expected failure for the likely cause: the waits of a short stall count as congestion, which stops the copies of withheld calls.
Its longest wait was 1.9 to 2.2 s in 30 runs.
It has since been [fixed](stall-hides-spare-capacity.md).

**With more CPU time.** On 5 cores with clocks slowed eight times, one run had a longest wait of 4.8 s, and one with that fix 4.4 s. Both met the bound, so they do not show that the fix helps.
Clients sent 2.2 and 2.5 submissions a request, and answers came up to 2.2 and 1.6 s after their blocks. On 32 busy cores in real time, three earlier runs had 5.2, 17 and 29 s.
So the miss needs a shortage of CPU. [Pings and renewals](../api/light-clients-collapse-beside-liars.md) added to that, and were reduced after these runs.
