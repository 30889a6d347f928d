# A request path in which the leader only orders

Status: chosen. `experiments/leader-proposals.patch` has what this entry calls "the earlier design". [shares](shares.md) has the later work on floods, relayed cuts and reminders, which replaced the origins' rules below.

## Problem

The leader verified, selected, executed and sent every request, and followers timed it on each. Its work grew with the load, so they could not tell an overloaded leader from a
censoring one. [Three rounds of rules](stability.md) guessed at the difference, and load or attacks still replaced correct leaders.

A prototype had origins spread batches and the leader sign cuts. It executed in the order of arrival, and a review on paper found four breaks of safety and twelve of liveness. This entry
records where the built design departs from that review's rules. The patch's `docs/protocol.md` has the result.

## Options

"By argument" means that the other option was not built.

| Question | Chosen | Other option, and why not |
|---|---|---|
| How is a batch shown to be available? | Signed acknowledgements of a quorum | Of f + 1: one honest holder would serve 20 members for each of ten Byzantine origins. Unsigned vectors in heartbeats: they need a second round before a follower may time the leader, and an origin that equivocates across sequences can keep the leader from ever seeing f + 1 equal ones. By argument. |
| Who verifies a manifest's QC? | The leader, a member that lacks the batches, and one that is about to time the leader | Everyone, from the cut: 31 origins at 20 manifests a second are 0.28 cores at each member, and 26 MB/s at the leader. By argument. |
| How does a follower know the leader's window? | From its own highest commit QC, which it sends to the leader before it complains | A commit QC in each cut is 1.4 KB more for each member, and defeats the deferral of those QCs. |
| How large is the window? | 8 cuts of up to 1,024 units, of which floods first got 288 | 4 cuts of 512 units cap the council near 25,000 requests a second. The limit on floods gives about the same work ahead of a request. |
| How do cuts travel? | At first directly, and [now through relays](shares.md#the-leaders-bandwidth) | Directly, the leader sends 16.5 MB/s at 2,000 requests a second, against 8.4. |
| Does the leader verify inline requests? | No. A forgery drops its group, and the leader penalizes the sender. | It would add a verification to every request's wait, and make the leader's work depend on the load. |
| When are signatures verified? | When a cut names the batch, or with a backlog only when a selection reaches the request | On arrival: ten origins could have 125,000 signatures a second verified that no block needs. |
| How can the builder depend on verification, which runs elsewhere? | `Select` assumes that unverified inputs are authentic, lists them, and runs again | Building on a worker would share the state machine between goroutines. |
| Logs before rules version 4 | The builder makes the checks that only admission made | Ordering only what the switch needs would stop such a council's requests. |
| Rejoins, and redemptions in a time discontinuity | Flags in the cut, which followers time | Deferring rejoins for 64 blocks needs the view's base at every builder, and is over in 40 ms on one site. |
| A successor's inherited state | The cut carries the part | A quorum would need the file. |

A block's time is now judged when its cut arrives. The cut fixes the inputs, and commit votes never had a limit, so this gives a leader nothing. It lets a slow check or a slow disk cost only time.

## What failed

The runs of `test/overload` have ten members on two cores, four times the capacity from many principals, and then ten floods. Each figure is one run. The earlier design had a longest wait of 4.1 s, and a median of 0.20 s beside the floods.

| Origins' rule | Longest wait | Median beside the floods |
|---|---|---|
| Shed a principal whose request 24 blocks have passed over | 128 of 821 calls failed after 20 s | 8.4 s |
| Also limit the pool once committed blocks have been full for 750 ms | 12.9 s | 0.95 s |
| Instead limit the batches at the first full selection | 12.9 s | 1.6 s |
| A window for each principal | 5.1 s | 1.2 s |
| Also shed at its second halving | 4.8 s | 0.16 s |
| A closed window no longer extends itself, and only a sustained excess over the share counts | 13.1 s | 2.0 s |
| It extends itself while T is stretched | 4.8 s | 1.8 s |
| Also a share of at most a sixteenth of the blocks | 5.1 s | 0.23 s |

- **I expected selection by principal to make floods harmless, and it only makes them fair.** On 31 members that share 32 cores, ten floods took all the CPU, because every member received, parsed and selected from every origin's
  backlog. With one censoring leader the longest wait was 9.4 s, against 1.7 s before. The review had deleted the prototype's adaptive window, and a window had to come back, now for each principal.
- **Batches that end with their view are simple and too costly.** Ten mute leaders beside floods of 4 KB requests made every origin send its backlog ten times, and the longest wait was 8.8 s against 4.3.
- **A limit that reacts to commits is late.** By then eight cuts name the backlog, and no refusal takes it out of them.
- **A refused request stays a candidate** for as long as a manifest lists its batch, so a refusal must replace the batch.
- A window that shrinks whenever commits are slow would help starved machines, but Byzantine members can make commits slow. Only full blocks, and a principal's own rate, are signals that they cannot forge.
- A linear search for each principal's next request made `Select` 19% of a flooded member's CPU time. With a heap it is 13%.

## Against the earlier design

These are runs of `bulwark-lab scenario run NAME`, with 31 members, the national WAN and the clients on one machine of 32 cores. Floods and high rates use up that machine, so they do not show what separate machines would do.
The first three rows are alternating runs of the present rules. The others are single runs of the fifth rule in the table above, and the earlier design ran in another sitting, except in `steps`.

| Scenario | Earlier design | This one |
|---|---|---|
| p99 at 2,000 a second, before the fault of the next row | 127, 82, 78 ms | 76, 75, 76 ms |
| `censor-colluders`: longest wait | 1.8, 1.8, 1.4 s | 4.2, 4.7, 3.0 s |
| `leader-site-frozen`: longest wait | 358, 331, 331 ms | 456, 343, 327 ms |
| `ten-censors`: longest wait | 3.6 s | 3.2 s |
| `ten-mute-colluders`: longest wait | 4.3 s | 3.4 s |
| `withhold-slow-colluders` | p99 6.8 s; 3 calls failed | p99 1.7 s; longest 3.4 s |
| `relays-colluders` | p99 5.7 s; 3 view changes | p99 6.7 s; none; 1 call failed |
| `steps`: certificates a second at the fourth and the last rate | 10,555 and 9,974 | 11,508 and 8,746 |

No run replaced a correct leader. The open problem is `censor-colluders`. The slow requests that members logged were those of the busiest honest principals, and nearly all their time passed before a block held them.
So an origin's window probably throttles them together with the floods. With the fifth rule that scenario had 2.8 s in one run, so the later rules may have made it worse. Neither guess was tested.

With fsyncs of 2 s on all of four members, every request was decided within 14 s, in one view.

## Size

The members' part of the request path has 97 numeric constants, against 105. The rules for timing the leader shrank, but the origins' limits grew back once floods were measured, and the relays, reads and catch-up are unchanged.

The target for the whole path was half of the release's 226. It is missed, and the count has grown. The method of that figure was not recorded, so both commits were counted again:
every name with a numeric value in a `const` declaration of these packages, without tests and `iota` enumerations.

| Packages | Fourth release, `12dbf6b1` | Now |
|---|---|---|
| `client`, `failover` | 72 | 104 |
| `api` with `listener`, `prover`, `query` and `submit`; `admission` | 63 | 73 |
| `mempool`, `ordering` | 38 | 48 |
| `pacemaker`, `peers`, `relay`, `replica` | 63 | 53 |
| Total | 236 | 278 |

## The simulator

The patch ports the simulator, and 160 seeds of faults passed on an early version. It has 29 attacks for the review's holes, of which 28 passed with 4 or 7 members and one seed. They found five faults of the design, which are fixed:

- Invented principals made each selection take 156 ms, and now 7 ms.
- A stale citation dropped all of an honest origin's inputs from the block.
- Verifying every copy of a request replaced a correct leader.
- Obsolete inputs were verified.
- An expired cut waited for the whole timeout.

## Open points when it was first built

These tests of `internal/sim` failed at their last run, which preceded the last changes of the pool:

| Test | Result |
|---|---|
| `TestStabilityUnderBurstsOfLargeRequests` | 371, 492 and 785 ms, against 205, 360 and 600 |
| `TestStabilityUnderColluders/small` | A p99 of 576 ms, against 500 |
| `TestReviewSuccessorWithoutAnExtension/urgent_flood` | No recovery in 3 s |
| `TestTenFloodingMembersAtMostDoubleTheP99` | 151 ms, against twice 72 |
| The attack `holders of a named batch restart` | After f + 1 restarts, a request was unanswered after 2.5 s. |
| `TestForwardedObsoleteInputsDoNotDelayRequests` | It probably counts the members' signatures too. |
| Five expected failures | They no longer occur, and are not converted. |

**The port loosened limits, which have [since been reviewed](changed-tests.md#review-of-the-new-request-path).** `TestSlowLeaderIsReplacedOrWithinItsBound` keeps a leader whose waits stay within 450 ms. `TestFloodingPrincipalIsLimitedAndDelaysNobody` allows 7,000 entries
a second instead of 4,200. `TestTimeoutAtTheDecidingVoteKeepsTheBlock` and `TestSecondNewViewOfAViewIsIgnored` wait for the commit timeout of 3 s, and `TestFetchedBaseChainSurvivesViewChanges` has smaller blocks.
That review also covers the deleted tests: about 25 of the simulator, 15 of the pacemaker, all of the old pool, and two transcripts.

Not run: the planted bugs, the disabled rules, the search, `BenchmarkBattery`, `test/promises`, light clients, and a machine for each member. The simulator charges no CPU time for selection.
In `relays-colluders` honest members answer `NOT_READY`, perhaps because they enter a bulk catch-up; that is not traced.

## The choice

The choice rested on alternating runs with [a machine for each member](machine-for-each-member.md), and on [the simulator](attacks-on-the-request-path.md). Neither design meets P7 or P8 there.

| Measure | Earlier design | This one |
|---|---|---|
| Certificates a second in an overload by gateways | 8,700 to 15,500 | 18,500 to 22,300 |
| The same by light clients | 1,000 to 1,700 | 8,200 to 9,500 |
| `ten-mute-colluders`: longest wait | 4.8 to 6.4 s | 3.4 s |
| `relays-colluders`: view changes | 0, 8, 8 | 0, 0, 0 |
| `leader-site-frozen-peak`: longest wait | 1.2 s | 0.7 to 0.9 s |
| `censor-colluders`: longest wait; view changes | 0.9 to 1.1 s; 1, 1, 1 | 1.1 to 1.6 s; 1, 3, 2 |
| `leader-site-frozen`: longest wait | 420 to 437 ms | 406 to 515 ms |
| Highest rate within a p99 of 250 ms | 6,000 to 18,000 | 2,000 to 9,000 |

This design loses the last three rows, and it keeps a leader that is always nearly late. Its losses are fractions of a second, while the earlier design's were failed calls and chains of view changes, so it was chosen.

On one idle machine of 32 cores, `99326690` alternated with the fourth release in `bulwark-lab run --members 31 --rate 2000 --duration 25s` over the national WAN. The worst site's p99 was 71.6, 71.4 and 70.9 ms, against 77.9, 73.7 and 72.9.
With `--redeem 0.9` for 8 s it was 225, 116 and 100 ms, and 353, 294 and 290 ms at 5,000 a second without a WAN. No request failed.
