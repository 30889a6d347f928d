# Small forwards delayed the votes at a leader that was short of CPU

The simulator's [search](../../stability.md#the-search-of-the-final-code) found it as `flood-at-the-leaders-api`, which replaced a correct leader in 16 of 16 seeds. It has not been traced on real processes.

**Cause.** A member sent one frame of forwards in each turn: 860 a second from each peer, with two or three inputs each. The leader's readers needed a core for each frame, and a peer's votes
and bundles wait behind its forwards. So the leader saw its commits ten blocks after the others, its pipeline was full, and it stopped proposing.

**Fix.** While a member times the leader on any input, it sends at most 100 frames of untimed forwards a second, after a burst of 16.

| Limit of one frame in 10 ms | Replacements in `flood-at-the-leaders-api` | In `overload-of-slow-hosts` |
|---|---|---|
| Never | 16 of 16 | 5 of 16 |
| While the member is busy | 16 of 16: 2,800 requests a second are below that threshold | 5 of 16 |
| Always | 0 of 16 | 5 of 16 |
| While an input is timed | 0 of 16 | 2 of 16 |
| **The same, after a burst** | 0 of 16 | 2 of 16 |

`overload-beside-an-urgent-flood` had failed in 4 of 16 seeds, and now in none of 32.

Without the burst, `busy-leader-hands-over` and `TestSeededStabilitySearchFindsNothing` failed. Their strategies are marginal: before any of these changes, each replaced the leader in 9 of 16 seeds.
Without the burst that was 12 and 7, and with it 9 and 2. The first has few and large frames, which the burst leaves alone.

**Cost.** Under a leader that is already slow, a request beyond the burst can wait up to two ticks of 10 ms longer at its member. Nothing is timed at normal latency.
An [earlier version](../../stability.md#removing-one-rule-at-a-time) of such batches changed nothing on five machines, and was deleted.

**Tests.** Both strategies in `TestKnownStrategiesMeetTheirBounds`. Those of the rate of forwards [went with that rule](../../changed-tests.md#every-test-of-the-fourth-release-that-is-gone).
