# Rebroadcasts kept an overloaded leader below saturation

**Found by** `TestLoadReplacesNoLeaderAndFailsNoHonestRequest`, which failed in CI with "a timed request is late". It then failed in 6 of 20 runs on a full machine, and in 2 of 55 on a busy one. It breaks P8.

**Method.** An instrumented build logged each rebroadcast, proposal, commit and tick. The margin of a run is the highest share of their deadline that f + 1 members reached together, so 1 replaces the leader.

| Cause | Fix |
|---|---|
| Members that were short of CPU kept the whole rebroadcast window, and timed 500 to 900 requests. Verifying those copies held the leader at about 800 requests a second, just below the saturation that ends rebroadcasts. Once it got there, it committed about 1,800 with fewer than 15 timed. | The window shrinks in the ratio in which the deadline stretches. |
| The voters recovered from the start of a flood before the leader. T then fell from 650 to 380 ms under a timer that had run through the shortage. | A timer keeps the highest T of its life, up to twice the present one. |
| Slow machines committed too little to count as busy, so the leader handed over as slow. | It also stays while more than f members are [short of CPU](jitter-prevents-handover.md). |

A fourth cause was [in the lab](../tests/lab-counts-handover-of-shutdown.md).

| Real members, on the busy machine | Runs | Leaders replaced | Margins above 0.7 | Highest |
|---|---|---|---|---|
| Before | 55 | 2 | 12 | 1.01 |
| The window and the handover | 60 | 1 | 3 | 1.01 |
| All fixes | 100 | 0 | 3 | 0.82 |

| Attempt | Seeds of `costly-padding-beside-an-overload` that replace a leader, of 24 |
|---|---|
| Before | 7 |
| Not kept: the window follows T, but not its extension | 12 |
| Not kept: that, and it grows only after a commit within the usual T | 6 |
| Not kept: that first rule, and the window stays closed for T after an overload | 3 |
| The window follows T and its extension | 1 |

**Cost.** A Byzantine leader can cause the extension with costly blocks, and so halve the window. In twelve simulated attacks of that kind, the longest wait was 79% of its bound, against 84% before.
The backoff after more than f failed views also shrinks the window. After a shortage of CPU, a late leader can be replaced up to T later.
With seven real members on three cores, a leader that censored a site beside a flood exceeded 1.2 s in 3 of 11 runs, by up to 324 ms, against 0 of 10 before. That was not traced, and is probably this cost.

**What remains.** A leader whose own machine stalls is [still replaced](load-replaces-leader-short-of-cpu.md), so the test can still fail if other processes take its two CPUs.

**Tests.** `TestDeadlineAllowsForSlowMachinesDuringTheTimer` and `TestSlowLeaderStaysWhileAQuorumIsShortOfCPU`.
