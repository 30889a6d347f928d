# Responsive relays, and votes without bundles

## Problem

In the main job on 31 machines of 4 cores, each round of votes took 7 ms more than its propagation, and 10 to 17 ms more for the slowest 1% of requests.
A site's relay was always its lowest ID, however much CPU time its host withheld. A cut, both rounds of the site's votes and both QCs passed through it.

[Bundles](vote-routing.md#bundles-after-all) had been measured on an idle machine, where a site's votes arrive within 1 ms. On separate machines they are 2 to 8 ms apart.
So a relay sent about one bundle for each vote, and every site was critical to someone. A relay made 4,800 writes a second, against the leader's 1,800, and a follower already sent each vote about five times.

## Method

The simulator ran 31 members on hosts of 4 cores at 200%, with 1,000 light clients and 3,800 requests a second. Each host also lost 10 to 70% of its CPU time, mostly near 10%, and stalled
for half of that share, in stalls with a mean of 3 to 15 ms. Its port took 20 µs a frame. That gives about the real median and tail. Each cell has four seeds, and times are in milliseconds.

| Routing | p50 | p99 | Votes and bundles in a block |
|---|---|---|---|
| Bundles, and direct copies from critical sites | 88, 82, 66, 83 | 155, 152, 96, 152 | 380, 314, 317, 356 |
| Each vote to every relay | 82, 76, 66, 79 | 146, 127, 97, 138 | 350, 322, 307, 339 |
| The same, with relays chosen by their response delay | 80, 74, 65, 78 | 142, 133, 97, 129 | 278, 271, 315, 279 |

So bundles saved no message on such hosts, and they are deleted. The last version with them is `d580c500`. On one idle machine they had saved about one core of 18.

## The choice of a relay

| Measure of a member's speed | Verdict |
|---|---|
| The time of its votes | It omits the network interface and the wait for a core, which are most of a relay's delay. |
| Each user's own round trips to the candidates | Users disagree, and each further relay costs every member a copy of each vote. |
| Its own round trips to half of its peers, above their minimum | Chosen. Heartbeats give 300 samples a second, and every member of a site sees the same figure. |

A Byzantine member can report a false figure and become its site's relay. The attacker could already choose the lowest IDs, so no bound changes. Two such members could have taken turns to restart their users' timers, so those now outlast a change of relay.

A change of relay used to lose the votes and cuts that were in flight, which cost a timeout. The previous route now stays in effect for one timeout, so a relay can be replaced as soon as another member is faster.

A member that was slow itself used to time out its relay, and then had to read every vote. Its timeout now includes twice its own response delay.

**Not built: two relays for each site.** That hides a relay's sudden stall, but doubles the votes and the copies of each cut. A request also depends on its origin and the leader, so the best of six machines is the smallest part of that risk.

## On real machines

One run of the main job on 31 machines of 4 cores switched between four variants every 2 s, so that all of them met the same hosts. Two members were capped to one core.
A cell has the median member's mean time from admission to commit in each second of that variant, in milliseconds. Two of the five lowest IDs were on slow hosts.

| | Relays by their lowest ID | Relays by their response delay |
|---|---|---|
| A cut every quarter of the commit latency, about 70 a second | 73, 66, 97, 90, 70, 70, 75, 68 | 70, 80, 69, 85, 77, 71, 70 |
| A cut every sixth, about 96 a second | 82, 89, 89, 79, 85, 74, 72, 73 | 70, 68, 70, 75, 71, 68, 65, 68 |

With the lowest IDs, up to 14 members had dropped their relay and took every vote. With response delays it was at most 7. Healthy members reported 1 to 3 ms, and slow or capped ones 5 to 39.
More cuts helped only with responsive relays. They gained about 5 ms for 0.04 cores of each member, so the leader now keeps five cuts in flight, which gives the shortest interval at this latency.

## Not taken: a handover from an unresponsive leader

`experiments/unresponsive-leader.patch` has a leader [hand over](../docs/protocol.md#handover) once its response delay is 4 ms above twice that of a quorum.
The successor is the next member in the order that is not slow. Choosing the fastest would let a Byzantine member lead whenever it likes.

A handover stalls the requests in flight, so the leader must be slow for 1.5 s, and each further handover waits twice as long. That bounds the cost if the leader's own work is what makes it slow.

The average first counted samples. Idle members send an eighth of the heartbeats, so after a slowdown of every link the leader's figure rose first, and it resigned. The average now counts time.

In one run the leader and two other members were capped to one core. The leader's response delay was 2 to 4 ms until its machine stalled, and it handed over about 2 s after that. The median was 74 ms and no call failed.
But the worst site's p99 was 238 ms, so the target of 120 is missed. The successor was another capped member, which had looked responsive.

It also broke P8. In `flood-at-the-leaders-api.json`, a flood at the leader's API port made it unresponsive, and it was replaced in 5 of 5 seeds. So clients could move the leader, and that outweighs a gain which no run showed.
A rule would have to tell a slow machine from a flooded one.

Byzantine members could move it too. They cannot raise a response delay much, but they can lower it: if ten send the followers no echo, ten of the 15 lowest excesses there stay at zero.
In the simulator, with 31 members and up to 14 ms of jitter on every link, the followers then reported 3 ms, and the leader measured 10 and resigned. It stayed without the attack, and at 8 ms of jitter. A mean without the f lowest excesses has not been tried against that.

## What still stands in the way

The slowest 1% of that run waited 135 ms for their cut, against a typical 14, and so did those of a run whose leader had 0.85 cores stolen. A stall of the leader of 50 to 80 ms expires the inline requests in flight.
Origins whose manifests are then late close the inline path, some for 2 s, and each of their requests waits for a batch. In the worst second, that was every request.
Those rules bound the harm of [a Byzantine leader that is always nearly late](slow-leaders.md#a-leader-that-is-always-nearly-late). A first hold-down that is shorter has not been tried.

Cuts every 7 ms instead of 10 alternated in the same run. They gave 58 to 65 ms from admission to commit against 60 to 65, which is no clear gain.
