# Telling a faulty preferred member from a slow council

**Problem.** With ten members flooding, the p99 must stay under twice the normal 75 ms. It failed in about 4 of 10 runs. The budget is 200 late requests in 10 s.
A flooder is also a client's member, and its forwards wait behind its own flood, on and off. So it is a good model of a member that withholds requests at times of its choice.

Runs here had 31 members on 26 of 32 vCPUs, beside other jobs, where the normal p99 was 77 to 98 ms. [fault-measurements.md](fault-measurements.md) has those of an idle machine.

## What the histories showed

I split each late request at its entry's time, into ordering and commit, and logged every attempt. There were several causes, and I had earlier tried fixes for only one.

| Cause | Change |
|---|---|
| The client evicted correct preferred members whenever the council was slower than the hedge delay, and a third of their successors were flooders. | An entry that was ordered before its copy could have arrived confirms the preferred member. The clock offset cancels against the previous entry. |
| One timely answer reset the suspicion, so a preferred member that forwarded in bursts was never replaced. | Blocks that hold none of a busy client's calls, followed by a late entry, replace it at once. A stall has no such blocks. |
| All copies went to one member. If that was a flooder too, they waited a second round. | Copies are spread. The oldest calls get one, so the first success names a member that forwards; the newer get two. |
| Late calls raised the latency average, and with it the hedge delay, to 180 ms. | They are left out of a busy client's average. |
| A probe's copy got its call ordered, the preferred member answered it, and so did not look stalled. | Only calls that it forwarded itself count. |
| The client returned to its own site after 0.3 s, to another flooder in one case of five. | No return for 30 s. A remote preferred member is usually at the leader's site, and then faster than the worst site's own. |
| Short stalls of the council used up the budget for copies. | Timely calls refill it five times as fast. |
| A flooder stayed its site's relay for up to 4.7 s, until members paused their reads from it. | It is dropped at a quarter of the allowance. |

In simulated time, at 400 requests/s (the tests in `client/failover_test.go`):

| Scenario | Before | After |
|---|---|---|
| The preferred member and three of four other members drop requests: calls over 150 ms | 462 | 52 to 62 with spreading and the rule on heights, 40 to 42 with the earlier check for a stall |
| The preferred member drops requests: calls over 125 ms | 12 | 17 to 22 with spreading alone, since far members get copies too; 0 with the earlier check |
| The preferred member forwards every 100 ms | never replaced | replaced within 300 ms |
| Every answer is 160 ms late for 1 s | 3 evictions | none |

On real processes, the requests that were both late and ordered late numbered 4 to 306 in eight runs, with a median of 35. The other changes were not measured one by one:
which members a client picks varies more between runs than any of them gains.

## Not taken

| Option | Why not |
|---|---|
| Members tell clients whom they distrust | It would remove this case altogether. But it catches only loud members, and lets two quiet ones steer a client away from correct ones. |
| A member whose forwards are stuck refuses its clients | It passes the test only because the lab's flooder cooperates. |
| Send everything twice for some seconds after any late call | It hides the fault instead of finding it, and doubles the load of a council that is merely slow. |
| Read from a flooder at a tenth of the rate | p50 86, 82, 82, 82 ms against 92, 91, 92, 87, and 0.7 fewer cores. But a correct former leader with a backlog would be mute for a minute. |

## What remains

With ten members unusable, a QC needs all 21 others. That adds about 20 ms of propagation, and every pause of any member delays every request.
On 26 vCPUs the flood left 3% idle, and such pauses made more requests late than the clients' choices did.

On an idle 32-core machine, 19 of 20 runs of the final code met the target; one gave 165 ms against 76. Twelve of them logged their attempts. A withholding preferred member cost about 25 late requests,
and the worst run on a quiet host had 121. So the miss, which has no such log, probably also held a pause of the council. On a host that withheld 3 to 10 cores, two of three runs missed.
[A review by a model](independent-check.md#the-review-before-7d566f6) found two defects in these rules.
