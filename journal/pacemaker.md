# The pacemaker

## Problem

Liveness rested on 71 tuned constants, and reviews by models stopped the council in several ways that the simulator never tried.
The aim was one rule with a derivable bound. [docs/protocol.md](../docs/protocol.md#stability-and-the-bound-on-a-requests-wait) has the result.
**The bound does not hold yet, and under overload the rule is worse than the one that it replaced.** See [Open defects](#open-defects).

## Decision

A request that waits goes to every member, each of them times the leader on it, and 11 complaints replace the leader. Timeouts are multiples
of one delay, that of the 21st best member. The rule alone was not enough. Each addition answers a scenario that failed:

| Failure | Addition |
|---|---|
| A principal's own flood made a correct leader late. | Commits of its earlier IDs earn time, at the rate of its share. |
| A leader proposed a request and never committed it. | The member passes on its newest request as a probe. |
| Excuses added up over ten leaders. | One allowance for each request: T for a leader, 2T in all. |
| Colluders faked an overload to excuse their leader. | Saturation leaves out the ten busiest principals. |
| Liars posed as near members and then withheld votes. | d is at least 40 ms. |
| A leader outran the ten honest voters that its successor needs. | Voters pace the leader, and limit the cost in flight. |
| A rejoin's seal gave a leader a new term. | No rejoin in a leader's first 2T. |
| Forwards were verified on the consensus goroutine. | They wait unverified by principal, and jobs verify them. |

About 40 named constants remain in timing, admission, relaying, pacing, fetching and handover, and 16 in the client, by a count of the `const` declarations.

A planned stop, a slow leader and the leader order share one handover: the leader asks to be replaced, so nobody waits for a timeout. A rolling restart on five
machines then delays a request by 195 to 200 ms, against 323 to 333. A rule that made members wait for the view named in the handover gained nothing, and was deleted.

## Wrong guesses

- **That the simulator's CPU model was enough.** With 31 members on 12 cores the first version had 32 view changes, where the first release had a p99 of 371 ms.
  Letting d follow the peak delay, less what a block can cause, ended them. It also gave a leader a way to raise d.
- **That an overload would count as saturation in time.** At 30,000/s there were 48 view changes. Passing on one request at a time under saturation left 0 or 1,
  with a p99 of 2.6 s against the first release's 1.6 s.
- **That loopback shows the cost of passing on.** It sends 30 copies of a request. Separate machines, where that matters, were measured last. They should have come first.

## What the checks found

Three rounds of the [search](adversary-search.md) gave 16, 49 and 13 findings; the last ran for about 17 core-hours. A first review by a model found ten defects. All ten were fixed and
have tests. A second review by a model found six more, and five machines showed the worst ones. Three of those six are fixed:

- Proposals without a parent were preverified, and a forged last signature made their cost 0, so nothing was discounted from d. Ten leaders took 6.1 s, and now take 4.2.
  Work of unknown cost counts as the most that can be in flight.
- The check of a scattered import raised d to 118 ms. The same rule covers it, but no test does.
- `Pool.Receive` parsed unverified change sets, 80 ms for a frame. They now count as costly without an estimate. Reviews and redemptions are still estimated there.

## Open defects

These were open at `27bbcc9`, and led to the rules of [stability.md](stability.md). The simulator has a test for each of 4 to 6.

1. **Passing on exceeds the network.** Nine principals sent 82 requests of 4 KB a second, each to three members, beside 2,000 plain requests a second. Twelve correct leaders
   fell in 5 s. Three copies of 3 MB/s to 30 peers are about 270 MB/s. The broadcast budget is the broad rate at each member, not for all together, and each view resends.
   Passing on needs a byte budget for the council, and should skip a principal above its share.
2. **Overload sustains itself.** R stays at 9,000 and d at 40 ms on machines that cannot deliver that while they pass requests on. T doubles only after 11 failed views, and a new epoch resets it.
   A plain step from 2,000 to 10,000/s cost 11 view changes in one of three runs. With colluders and no faulty member, 47 leaders fell in 60 s and 2,119 requests had no answer.
   Many of those were committed early, so the client seems to starve its oldest calls.
3. **Failover is slower.** With the leader's site frozen, both releases enter the next view at 295 ms. The first block then takes 100 ms instead of 25, probably because everyone verifies
   what was passed on. Two waits over 1 s came 2 to 3 s later; the client's limit on hedges is a suspect.
4. **Credit below the share.** A steady delay earns credit, so a leader holds a principal of 500/s at a p99 of 740 ms and stays. Credit only service above the share.
5. **An honest relay is punished** for passing on a leader's 3 MiB proposals, and a correct successor falls. A relay needs a byte budget as a sender.
6. **A cheap request waits behind its principal's costly one** without credit until that commits. Credit earlier IDs when they are proposed.
7. **Findings of the search.** Full blocks with a flood of ordered requests raise d: 1.73 s under one leader, or 1.36 s with `experiments/shorter-turns.patch`, which has not
   been through the tests. One correct successor fell behind a heavy base chain, for an unknown reason. Three handovers were reported as replacements, and the rest need more than f faults.

Defect 7 has the same root as the first two fixes of the second review: d depends on work that a leader chooses. A delay measured on a fixed task would remove it.

Three rules have no test that fails without them: the leader's own `HasRoomInFlight` check and `selection.IsFull` in `propose.go`, and the reset of `fetcher.missing`.
`isShortOfHandover` and `HasTimedQueue` had no record among the [disabled rules](disabled-rules.md).
