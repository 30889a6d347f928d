# Searching for attacks on liveness

## Problem

Reviews by models stopped the first release in several ways, and 100,000 simulator seeds had found none of them. The simulator's Byzantine members acted at
random, it asked only for one certificate within 30 s, and a message cost no time. Each timing rule had been added for one scripted fault, so the tests
showed only that the scripts were handled. The search, and this entry, are the work of a model that had read the reviews' attacks but did not write the timing rules.

## Decisions

| Question | Choice | Reason |
|---|---|---|
| How is CPU time charged? | Constants for each signature, frame and unit of cost. The simulated clock advances during a member's turn, and is set back after it. | Measuring real time would end replay. With the clock advanced, every send and timer inside the turn is late by the right amount with no change to the code that schedules it. |
| What does a hostile request cost? | All that its metered cost allows, in simulated time only | The policy has a quadratic condition that is never reached. Really executing 50 µs a unit on 31 members would take most of a run. |
| Which bound applies? | It follows from the leaders that each request met, not from a label on the strategy | A mutation can turn one class into another, and a leader that returns must count once. |
| What is a strategy? | Up to 8 tactics, each an action, a schedule and sets of members named by role | Roles make a strategy independent of the council's size, so the search works on 4 and 7 members and a finding replays on 31. A recorded list of messages would not survive a change of the protocol. |
| What is kept? | The worst strategy for each class, size and set of actions | With one ranking, the first successful attack would be the parent of everything. This was assumed, not measured. |
| Real signatures? | Members sign for real. Requests have a placeholder, and members' signatures are verified only if a tactic alters them. | Verification was 20% of a run. Evidence and catch-up verify outside the injectable function, so members' signatures cannot be faked. |
| Memoize execution between members? | No | Execution and parsing are 21% of a run of 31 members at 2,000/s, and 12% of a search. The profile is otherwise flat, and a shared layer would need a hook in the state machine that production must not have. |

With 31 members at 2,000/s the simulated p99 is 72 ms, against 80 ms measured on real processes. The constants were not fitted to that.

| Run of 3 simulated seconds | 30 requests/s | 2,000 requests/s |
|---|---|---|
| 4 members | 0.08 core-seconds | 0.47 |
| 7 members | 0.16 | 0.85 |
| 31 members | 0.85 | 4.6 |

## What it found in the first release

Three searches on the released protocol, with the limiter moved but unchanged: 7,004 runs and 1.8 core-hours in all. They differ in seed and in the
generator's version (see below). No strategy was given to them. To confirm a cause, the finding was replayed with the reviewing models' trial fix for that attack.

| Reviewed attack | Found unaided? | Shrunk strategy | Result |
|---|---|---|---|
| Ten censoring leaders | Yes, in all three, first at run 276 | `censor` | No certificate after 7.1 s with 31 members, where the bound was 2.0 s |
| Obsolete rejoins | Yes, in two, first at run 403 | `flood` of `obsolete_rejoin` | A correct leader is replaced, or the council halts. With the trial fix the longest wait is 265 ms. |
| A leader that returns through a seal | Yes, in one, at run 653 | `censor`, `seal` | The leader returns once: 1.38 s, and 0.78 s with the trial fix. The search did not reach the endless form, which takes four tactics when written directly. |
| A long chain that members must fetch | A relative, in one, at run 784 | `propose` to some, `pad`, `withhold` votes | Views fail until the run ends. The trial fix lets the base commit, but not within the bound, since fetched blocks were also verified on the consensus goroutine. |
| A large invalid block | No | `propose` of `forged`, written directly, replaces a correct successor with 7 members | |
| A restarted member kept from voting | No | Four tactics and a restart, written directly, give 1.66 s with 7 members and nothing with 31 | |
| Costly Cedar sets; unauthenticated connections | Out of reach | The release had no cost to charge, and the API port is not simulated | |

It also found these, which no review had reported:

| Attack | Result |
|---|---|
| Leaders in a row that equivocate | 9.7 s for 8 of them |
| A leader that delays only untimed forwards by 190 to 360 ms | It is never replaced, with a p99 of up to 530 ms for light clients |
| A leader that sends one site no heartbeats and no proposals | It is never replaced, with a p99 of 1.2 s |
| Censorship behind padding, or behind a colluding principal's flood | 1.2 to 1.4 s under one leader |
| Requests of 30 KB on links of 100 Mbit/s, with no Byzantine member | The council halts |

## What it found in the new timing rules

The rules that replaced those of the first release passed every scripted attack. In 3,921 runs and 1.25 core-hours the search then found the following, most
of them in its first 1,000 runs. Each is now in `internal/sim/testdata/strategies`, and passes.

| Strategy | Result before the fix | Cause |
|---|---|---|
| `starved-members-lag`, `starved-by-costly-blocks` | 2.0 to 2.4 s, and correct leaders replaced | A leader committed full blocks without f honest members, which fetched at a third of that rate. The next view needed them. |
| `long-uncommitted-chain` | 1.4 s, and a correct leader replaced | The old leader had used up the extension that the new one needed for the base. |
| `full-blocks`, `full-blocks-with-flood` | 1.26 and 1.31 s | Full blocks raised the measured delay, and with it the leader's own deadline. |
| `first-block-of-backlog`, `backlog-with-gateways` | A correct leader replaced | It could not order the timed part of the backlog in time. The second is only ten mute leaders at 2,000/s. |
| `rejoin-vote-delay`, `queued-rejoin-in-first-block` | A correct leader replaced | It proposed a rejoin for which some honest members would not yet vote. |

After those fixes, 2,768 runs found three more ways to replace a correct leader, each through an honest member that trails by a few blocks at a view change.

Two of its findings were faults of the model. A view change that began while a member was down was counted against the leader, and a gateway could hedge to
the member that already had its request.

## Wrong guesses

- **Random tactics would cover every action soon.** The first search never met the obsolete rejoins in 2,239 runs, although one tactic is enough. It needs one variant in
  nine, a high count, a short interval and no schedule, together. Half of the tactics are now drawn at their full rate, and a search begins with each action alone.
- **The worst strategy is the best parent.** The worst ones were large councils and floods, which cost up to 50 times more. Parents are now ranked by their score
  divided by the fourth root of their work. The effect was not measured by itself.
- **Hiding a complaint is enough.** A Byzantine member's replica heard the others complain and joined their view change, which completed the quorum that the attack
  was meant to deny. `complain` with `never` now also hides complaints from that replica.
- **Slow links belong in the mix.** One attack on them, large requests, made about half of the findings under different classes and companions. They are now a flag.
- **A fixed limit of 256 MiB on the disks is harmless.** It ended runs of 31 members after 8 MB of blocks, before any attack with large requests took effect.
