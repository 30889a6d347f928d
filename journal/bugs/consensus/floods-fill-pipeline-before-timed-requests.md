# A correct leader filled its pipeline with floods while its timers ran out

**Found by** the simulator's search. A model traced [three scenarios with attackers](attackers-replace-correct-leader.md), and `busy-leader-hands-over`, to the leader's own choice of inputs. It breaks P8.

| Cause | Fix |
|---|---|
| After the block with the timed requests, the leader proposed 750 to 1,300 units of untimed floods, which delayed that block's commit. | While an inherited request, or one timed for two thirds of T, is in flight, untimed floods wait. |
| Untimed inputs could fill all 1,536 units that members allow in flight. In a stall, timed ones then waited 280 ms for a proposal. | They stop 256 units earlier, unless the council is saturated. |
| A Byzantine member rebroadcast floods, and timed inputs ignored the limit in flight: 1,483 units against 388, and commits after 400 ms. | The timed inputs of a flood observe that limit. They are still served first. |

No deadline changed, so a Byzantine leader gains nothing.

| Seeds that replace a correct leader | Before | First fix | All |
|---|---|---|---|
| `costly-flood-under-two-byzantine-leaders` | 6 of 16 | 0 of 32 | 0 of 32 |
| `rejoins-during-a-restart` | 1 of 16 | 0 of 32 | 0 of 32 |
| `slow-relays-beside-a-costly-flood` | 2 of 16 | 1 of 32 | 0 of 32 |

The third fix took `busy-leader-hands-over` from 10 of 14 seeds to 2.
Of the 57 strategies in `experiments/search-findings.jsonl` with at most 10 members, at most 500 requests a second and no shared hosts, 39 broke a bound before these fixes and those of [verification](timed-requests-wait-behind-verification.md), and 18 after.

**Attempts.** In place of the third fix, charging such floods a third more left 5 of 14, and applying it only beside more than three floods left 6.
When a flood's own timers deferred floods too, a new leader with a backlog of few principals proposed only 146 requests before its first commit.

**Cost.** In a busy council, a principal that is ahead of its share can wait one commit longer.

**Tests.** The three strategies in `TestKnownStrategiesMeetTheirBounds`. Those of the cost in flight [went with that rule](../../changed-tests.md#every-test-of-the-fourth-release-that-is-gone).
