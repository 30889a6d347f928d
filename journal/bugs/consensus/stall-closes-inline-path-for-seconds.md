# One stall of the leader closed the inline path for 2 s

**Found** by a model that traced the slowest requests of [the main job](../../speed-at-full-size.md#what-stands-in-the-way).

**How it showed.** In the simulator, the leader received nothing for 280 ms. A second later the median wait was still 123 ms, against 56 before.

**Cause.** An origin whose manifest is T / 2 late closes its inline path for a hold-down, which began at the 2 s that sites and relays have.

**Fix.** It begins at 250 ms, and still doubles with each repetition. The median above is then 60 ms. A Byzantine leader gains little, since the hold-down saved [at most 37 ms](../../slow-leaders.md#a-leader-that-is-always-nearly-late) of the p99 even at 2 s.

**Test.** `TestInlinePathReopensSoonAfterAStallOfTheLeader`.
