# After a long partition, calls timed out beside an idle council

Found by a model that repeated the partition of [the backlog's CPU time](../api/backlog-uses-client-cpu.md) with a control: 60 s without a quorum at 2,000 requests a second, with a timeout of 90 s.

**Cause.** Members shed the calls of an outage, so nearly the whole backlog consists of retries. The limit of 500 copies a second held for them even while every one succeeded:
the histories show each gateway at 500 certificates a second for the last 20 s. The newest refusal also went first, so the calls nearest to their timeout went last.

**Fix.** The copies that a successful retry pays for are exempt from that limit, since [latency paces them](slow-recovery-from-overload.md), and they go to the principal's oldest shed call.

| Timeouts of 170,423 calls; 7 members and 5 gateways, on a busy host | 4 cores | 8 cores |
|---|---|---|
| Before | 2,877 | 2,147 |
| Pacing by latency alone | 4,852 | |
| Without the limit | 3,687 and 2,481 | |
| And oldest first | 369 | 0 and 0 |

On 4 cores the council is saturated at about 4,000 a second until the backlog ends. It was not measured with 31 members.

**Cost.** While such a backlog drains, new calls have a median latency of about 160 ms. Before, it fell below 100 ms once the limit left the council idle.

**Tests.** `TestShedBacklogDrainsAtCouncilCapacity` and `TestShedBacklogDrainsOldestFirst`.
