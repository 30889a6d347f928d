# The independent check

A model that had written none of the product listed the promises that the project makes
([docs/threat-model.md](../docs/threat-model.md)), and wrote `test/promises` without reading `internal/lab/check`.

## Design

| Question | Choice | Why |
|---|---|---|
| How to judge concurrent answers | Replay the log through a sequential model, and check that the log's order respects real time | The log names the linearization, so the check is linear. A search such as Porcupine's would not finish on millions of operations. |
| Which policy | Six Cedar policies, restated as Go code | An oracle that calls Cedar shares its bugs, and cannot model reviews, quotas or leases. |
| How many load machines | One process, with a client for each site | One clock makes real-time order exact. Its waits are therefore not per-site latencies. |
| Client or raw calls | Both | The client hides one member's wrong answer by asking another, which is its job. |
| How to read logs | Through the audit API: entries once, and every member's leaf hashes | It works across machines, and checks what an auditor would see. |
| How many faults | f Byzantine members all the time, and up to f other faults, or a full outage, on top | Safety must hold when progress cannot. So the only liveness check is an answer within a minute. |

Every check reports how many cases it saw, and the tests plant 41 violations in a real record.

## Findings

| Finding | How it was found | Cause | Fix |
|---|---|---|---|
| A client was told "refused, nothing was logged", and the request was **approved** later | 4 cases in the first run at 31 members, and 1 in the second | Members refused a suspended principal at admission. A member that had not yet seen the suspension kept the request, and it was ordered after the resumption. | Such requests are ordered and denied, at most 20 a second at each member. Only a revocation, which is permanent, is refused. |
| A member said "not found" for an entry certified long before | Reading the code for the bound on stale reads, then a failing test. Two runs had not hit it. | Freshness was the local time of the last commit, which is recent while a resumed member commits old blocks. | The tip's block time must be recent too. The load now reads a tenth of its entries just after the bound. |
| 116 requests waited 25 s, of which 21 s on a council with no censor | The longest wait in a run with no violation | The client's hedge budget kept the debt of a burst after its capacity had shrunk with the rate, so it sent no copies for minutes. | The debt is bounded by the capacity, and an overtaken call is resent for free. In the test the wait fell from 27.6 s to 3.4 to 5.3 s, and that in the next fault from 25.9 s to 0.13 s. |
| Three correct leaders in a row were replaced when a quorum returned to a backlog | Member logs of the 8-minute run, on an overloaded machine | Resent timed requests used up their senders' tokens at the leader. | See [liveness.md](liveness.md). |

For the first finding, the alternative was to document that a refusal is not final. That would have weakened a promise to
fit the code. Logging every request of a suspended key would let a stolen one fill the log, hence the rate limit.

Two attempts at the third failed. Bounding the debt by exactly the capacity forgave a slow client a little with each
call: 84 submissions in a stall, against the limit of 60. Refunding the copies of a call that got a prompt answer left the
wait at 27 s, since the first copy still needed a token.

The limits that remain are in the threat model: reads of absence are up to 3 s stale, and a signed request cannot be withdrawn.

## Runs on one machine

All ran on a 32-core machine that other work kept at a load average of 45 to 90, so their waits measure nothing.

| Members | Seed | Rounds | Rate | Operations | Violations |
|---|---|---|---|---|---|
| 31 | 2 | 3 × 15 s | 500 | 25,361 | 4, the first finding |
| 31 | 3 | 3 × 21 s | 600 | 46,844 | 1, the same |
| 31, after the first two fixes | 11, 12 | 3 × 20 s | 1,000 | 73,933 and 73,994 | 0 |
| 7, in five `bulwark-lab members` processes | 5 | 24 × 20 s | 2,200 | 1,304,068 | 0 |
| 31 | 21, 22 | 4 × 15 s | 2,000 | 147,709 and 148,291 | 0; seed 22 showed the third finding |
| 31, after the third fix | 22, 31 | 4 × 15 s | 2,000 | 147,611 and 148,223 | 0; seed 22's longest wait fell from 28.2 to 6.4 s |

## Checks added for the repeat

The manual had gained relayed proposals, new admission rules, reserved table rows and new failover rules. Some older promises had no check either.

| Promise | Addition | Planted violation |
|---|---|---|
| A faulty relay costs only time | The lab's relays could only drop. They now also alter and delay proposals and QCs. The ten Byzantine members were random, and so held one or two relays; they now hold four of five, and one replacement. | Those of the existing checks |
| One principal cannot fill the lease table for the others | One principal takes 60 leases a second, so the table is full for the second half of a run. The model gives it 32,768 to 32,896, and predicts the others' leases exactly. | A lease denied for capacity; a unit test of the upper bound |
| Admission delays requests and loses none | Bursts of 4,000 requests of one principal about every 40 s, and urgent requests | The existing timeout |
| A freeze stops changes; break-glass waives only reviewers | Races of freezes with both kinds of request; break-glass against a forbid, a quota and a missing permit | Three |
| A proposal applies wholly or not at all | A suspension followed by an invalid change | One |
| No member hides a pending request or evidence, or alters the policy text | A twentieth check, `lists and policy` | Five |

A client's record cannot decide which member the client chose, how many copies it sent, or whether a view change was needed. So the failover
rules are checked only through the answers, and view changes were read from the members' logs.

## Runs on six machines

All had five 8-core member machines and one load machine, on a tunnelled network with the national round trips, at 2,000 scenarios a second.
Each was made once. In every run, no member stopped by itself.

| Commit | Seed | Rounds | Faults | Operations | Violations | View changes | Wait: p50, p90, p99, longest |
|---|---|---|---|---|---|---|---|
| `1f25ce3` | 2 | 3 × 20 s | | 148,552 | 0 | | longest 10.7 s |
| `ae61880` | 1 | 40 × 30 s | 458 | 2,963,375 | 0 | 83 | 0.1, 7.6, 15.1, 27.0 s |
| `996c4de` | 4101 | 40 × 30 s | 467 | 3,119,403 | 0 | 91 | 0.13, 6.6, 13.1, 20.2 s |
| `1db08f7` | 7302 | 40 × 30 s | 422 | 3,129,178 | 0 | 71 | 0.10, 5.1, 11.7, 19.4 s |
| `7d566f6` | 38586 | 40 × 30 s | 449 | 3,109,364 | 0 | 69 | 0.14, 5.9, 12.0, 18.9 s |

The last three have the added load and faults, so their waits do not compare exactly with the earlier ones. [liveness.md](liveness.md) has the causes of the 27 s.

### Waits at `996c4de`

| Longest wait | Faults, on top of the ten Byzantine members | Cause |
|---|---|---|
| 20.2 s | 11 members paused for 10 s | Then 12 views in a row committed nothing, 7 of them under correct leaders |
| 18.5 s | 7 mute leaders, and ten flooders | Mute members withhold complaints, so no quorum asked for a view change for 10 s; then a slow drain under the flood |
| 18.0 s | 8 leaders paused for 10 s | Then 11 views in a row committed nothing, all under correct leaders |
| 17.7 s | Power loss of all members for 10 s | The restart and the backlog |

**Finding: a backlog replaced correct leaders every 0.3 to 0.4 s**, until f + 1 failures doubled the timeout. Members reported the idle quorum delay of 30 to 50 ms
throughout, and in one case over 300 ms as soon as a view committed. From the code, the cause was that a new leader, having no measured latency, doubled its limits, and sent up to 5,120
entries directly to 30 members within the idle timeout. `30caec5` allows 1,024 until the view's first commit.

To test that fix, the faults of the 20.2 s wait were repeated at `1db08f7`: five pauses, 9 s apart. They caused 4, 1, 0, 3 and 0 view changes, against 14. Three leaders that
proposed correctly were still replaced about 1 s into a backlog. With two flooders the backlog drained at about 5,000 requests a second, and so outlived three of the gaps.
The client sends its newest calls first, so the longest wait was 47.5 s. There was no violation.

A wrong guess: the 18.5 s wait first looked like a second fault of the timeouts. But all 21 members that did not flood had complained within a second; the mute ones did not send their complaints.

### Waits at `1db08f7`

The seed differs, so this is no controlled comparison with the run before. The member machines were 56 to 69% busy at the median.

| Longest wait | Faults, on top of the ten Byzantine members |
|---|---|
| 19.4 s | 11 members cut off for 10 s, while all ten flood |
| 17.7, 17.5, 16.5, 15.6 and 14.5 s | The five power losses of all members, of 10 s each |
| 11.6 to 13.2 s | The other eight pauses and partitions of 11 members |
| 10.7 to 12.8 s | Four rounds whose other faults left fewer than 21 correct members for 10 s |
| At most 3.7 s | The other 22 rounds |

The logs show 82 moves to a later view; the lab counts the 71 whose new view arrived. Of the 82, 56 left a leader that was Byzantine or itself the target of a fault, or
fell within a fault of leaders, whose targets the logs do not name. The other 26 replaced a correct, reachable leader:

| Count | When | Judgement |
|---|---|---|
| 6 | The proposal had expired in an outage | As designed |
| 16 | During or at the end of 10 other faults on top of the Byzantine members; 9 of them in one round, with a bare quorum that included Byzantine members | More than f faults, where progress is not promised |
| 4 | Within 5 s of the end of a stall, one each time, under its backlog | The finding above was reduced. On the [present request path](request-path.md), `TestBacklogOfASplitReplacesNoLeaderOnSlowHosts` passes. |

None happened in the rest of the run, when the ten Byzantine members were the only faults.

What the runs leave open:

- Power loss was the lab's emulation, and the membership never changed.
- Of the four tables with reserved rows, only that of leases was filled. The limits on large proposals were not reached.
- No request flood ran beyond the bursts, and all clients were on one machine.

Two members each logged one failed scrub of a seal, 13 to 15 s after restarting from a bit flip. The seal is rewritten from its frame, which they did not hold at that time.
The scrub repeats every 20 s and logged no second failure; the rewritten file was not inspected. [A test](catch-up.md#a-damaged-seal-beside-a-damaged-frame) now reproduces the case and compares the file.

## The review before `7d566f6`

A model that wrote none of the changes read them first, and confirmed three defects with scratch tests. All had passed the whole suite. Each now has a test.

| Defect | Effect | Fix |
|---|---|---|
| With f members complaining, one late heartbeat on one link cancelled the view backoff | No certificate in 30 simulated seconds, at view 158 | The backoff also applies to the time after which a peer counts as silent |
| The client took the old entry of a repeated request as its timing reference | 71 changes of the answering member for 100 retries on a healthy council | A reference never moves back, and cannot make a call later than its whole latency |
| A successor that slowed down gradually kept the client for the whole hold-down | p50 160 ms instead of 55 | The hold-down ends when latency has risen by 75 ms |

The waits of that commit's run were not broken down by round. One member logged the failed scrub of a seal again, once.

## The check of the second release

A model that wrote none of the product extended the checker and ran it. No person or outside party took part.

| New promise | Check |
|---|---|
| P7's bounds, against 10 members, 10 principals and unauthenticated connections | `P7 bounded wait`, and nine colluders beside the flooder. The attacker has its own connections. |
| Fleets, and membership changes under faults | The model and `membership changes`, which their authors had added |
| Durability across a real power loss | The machines' unsynced writes were dropped, instead of the lab's emulation. Single members were then only killed. |
| An overload replaces no leader; a rolling restart; the upgrade | Not by the checker: see [performance-machines.md](../docs/performance-machines.md) |
| The leader order, cost limits, rules versions, mirrors and enforcement | Not checked independently |

A client cannot see who leads, so the checker takes the number of view changes from the certificates. It therefore checks neither the p99 of 450 ms
without colluders, nor that only faulty leaders are replaced. The rule for exempt waits was fixed before the first run. It is generous: a collapse
that starts in an outage extends the exempt period, and only the timeout of a minute finds it.

### One-minute runs

All ran on five 8-core machines with the national round trips, once each, with `--rate 2000`. The tactics are random, so no two runs are equal.

| Commit | Member faults | Colluders | Honest load | Unanswered after 60 s | Over a bound of P7 | Wait: p50, p99 |
|---|---|---|---|---|---|---|
| `0ca65fc`, with its own checker | Seed 2 | No | Scenarios, without fleets | 0 | Not checked | 0.09, 8.2 s |
| `25abbe3` | Seed 2 | No | Scenarios | 0 | 0 of 24,166 | 0.17, 12.7 s |
| `bf9f7f6` | Seed 2 | Yes | Scenarios | 2,329 | 661 of 13,611 | 5.6, 60 s |
| `dc71091` | Seed 2 | Yes, without unauthenticated connections | Scenarios | 467 | 0 of 14,036 | 5.0, 50.5 s |
| `dc71091` | One slow responder | Yes | Scenarios | 2,119 | 84,045 of 131,490 | 6.2, 60 s |
| `dc71091` | One slow responder | Yes | Plain requests only | 0 | 142 of 119,657 | 0.10, 3.1 s |

**Finding: nine principals made members replace correct leaders, again and again.** The README lists what remains of it. In the fifth run there were 47 view changes in a minute, each for "a timed
request is late", with d near 40 ms and peak delays of 70 to 300 ms. The scenarios cost an estimated 5,000 units a second, which is more than the bounds assume. The
last run is within their load. It withstood lists, fleets and cheap floods for 53 s, and then lost 12 leaders in 5 s, with waits up to 6.1 s.

Both collapses began under requests of 4 KB, 82 a second from each colluder, each submitted to three members. The same tactic had passed once. If all three members pass
them on, that is 270 MB/s, far more than the tunnels carry. That cause is computed, not measured, and the tunnels may fall short of the 1 Gbit/s that the bounds assume.

**Finding: a client could miss a certificate for a minute,** which [the final runs](#the-final-runs) no longer show. Some requests of the fifth run were committed within seconds, and their client timed out. `d861ee1` has changed the client's hedges since.

### Twenty minutes at `1bceff1`

Seed 914 ran once, with `--rounds 40 --round-duration 30s` and `--rate 2000`, on five member machines and one for the clients, and failed.

| Measure | Value |
|---|---|
| Operations; log entries | 3,866,431; 1,628,718, equal on all 31 members |
| Faults; membership changes; convictions | 481; 54; the 10 Byzantine members |
| `P6 clients answered` | **1,370,425 of 2,720,491 calls got no answer.** The median wait was 59 s. |
| `P7 bounded wait` | Not established. The backlog hardly drained, so only 13,534 waits were not exempt. None of those exceeded its bound. |
| `P4 no quorum` | 636 reports, all for the last power loss, which was injected 5 s after its scheduled time. None for the other outages. |
| The other 19 checks | No violation |

The council decided about 1,350 entries a second. The first unanswered request was sent after 7 s, before any fault beyond the ten
Byzantine members. One member entered at least 460 views. The safety checks held through 54 membership changes and five real power losses.

- The exempt periods joined, and covered 99.5% of the waits. A count of 0 for P7 must be read with its number of cases.
- The last two power losses were injected 2 to 3 s and 5 to 6 s late, and the checker allows 2 s. All 636 reports of P4 name the last one. The record was not saved, so their times were not
  compared with the real outage.
- A power loss also killed `bulwark-lab members`, so its exit code, which reports a member that stopped by itself, exists only for the last part of the run.

## One checker for the lab and the independent check

The two had grown the same rules twice, and each copy had a gap that the other lacked. `internal/lab/check` now has the stricter one of each pair.

| Rule | The lab's copy | That of `test/promises` | Now |
|---|---|---|---|
| Signatures | It called the product's header hash, signed bytes, quorum size and `Evidence.Verify`. | It restated the formats, but let a signer repeat above the quorum. | Restated, and no signer repeats |
| Membership of a header | Any that the client knew | The one in force at that point of the log | The one in force |
| One decision for an ID | It ignored decision entries. | A second entry must decide the same pending request. | The latter, while the log is read |
| Entry times | Not checked | Monotonic, and near the ID's | Checked in both |
| No certificate without a quorum | It combined overlapping faults, but ended the outage with the first of them, even an irrelevant one. | One fault at a time, for its whole length | The longest period that one set of faults covers |

Moving every check into one package was rejected. Reads, refusals, real-time order, the model and the waits need each request's bytes and one clock.
The lab keeps only a leaf hash, merges several machines' records, and defers signatures so that 20,000 requests a second stay measurable.
The cost is independence: one mistake in the shared code now blinds both. The violations planted in each one's tests still run.

## Real times, P8, and a limit on exemptions

A model that wrote none of the consensus code made these changes. The twenty minutes at `1bceff1` had shown three faults of the checker itself.

| Problem | Rejected | Chosen |
|---|---|---|
| P4 assumed that a fault was in force 2 s after its scheduled time | A larger margin: a power loss can come at any time, and half of each outage would go unchecked | Each member machine logs its faults as it carries them out, and a line every 100 ms. The gap before a restart is the power loss. |
| Exempt periods grew with the backlog, and covered 99.5% of the waits | No allowance for a backlog, which exceeds the load that the bounds assume | At most 10 s of backlog, a limit on the rest of an exempt wait, and a violation if fewer than 20% of the waits are checked |
| A client cannot see who leads, so P8 had no check | Parsing the members' logs, whose text is no interface | The same log has each member's view and leader, sampled every 100 ms. |

The overloads come from other machines, which record nothing. The checker verifies the signatures of their entries instead. The recorder now
writes operations to disk as it goes, because a heap of millions of them would add its garbage collection to the waits.
The log also showed a fault that the schedule does not list: the lab pauses a member while it copies a disk for `stale_disk`.

**Finding, fixed: every `Submit`, `Get` and `Prove` returned all transitions since the genesis.** By arithmetic that is 200 KB after the 43 membership changes
of a long run, and 26 ms of parsing. The recorder parsed each one, for several hundred direct calls a second, so late in the run at `1bceff1` its machine
was probably short of CPU. That does not explain the collapse after 7 s. `Submit` also sent them outside every budget: in `TestConnectionPaysForTheTransitionsOfItsSubmissions`,
400 retries drew 5.9 MB in 82 ms. Callers can now omit them, the Go client does, and a connection pays for them.

Not checked: a leader that changes with an epoch, a revocation of keys, and the time to the first certificate after a power loss. The attacker's connections
come from the honest clients' address, where the threat model allows them to delay new connections.

### Twenty minutes with those checks

Seed 18148 ran once on five 8-core member machines and one for the clients, at `--rate 2000`, with 407 faults, five of them real power losses. The code
was an earlier state of the client and the rules in [stability.md](stability.md#the-tail-and-a-second-review). It failed.

| Check | Violations in 4.27 million operations |
|---|---|
| P1 to P5, P6's reads and recovery, refusals | 0 |
| `P6 clients answered` | 524,939 |
| `P7 bounded wait` | 572,764. More than f faults covered 81% of the waits, so the check of coverage failed too. |
| P8 | Latency did not return to normal. |
| `membership changes` | 20 of 43 took effect. |
| `decisions` | 66, all from [a gap in the checker's model](replaced-tests.md#the-checkers-model-of-governance) |

The scenarios offer about 4,000 honest units a second beside the colluders. That is more than the bounds assume, and more than six or seven members
on one machine can order while ten of the 31 lie. The next run needs a machine for each member, and `bulwark-lab members` can only start a whole site.

### Twenty minutes on one machine

Seed 18148 ran once at each rate on `6b59d59`, with `--round-duration 30s`. The first run had 29 of the 32 cores, while other tests used the rest and the same disk.

| | `--rounds 40`, `--rate 2000` | `--rounds 6`, `--rate 300` |
|---|---|---|
| Operations; log entries | 4,467,089; 1,662,745 | 126,386; 102,910 |
| Membership changes, all of which took effect | 55 | 9 |
| P1 to P5, P6's reads and recovery, decisions, refusals | No violation | No violation |
| `P6 clients answered` | 1,288,195 of 2,780,529 calls got no answer. | All 76,743 were answered. |
| `P7 bounded wait` | 577,743 violations. Only 3% of the waits had at most f faults, so the check of coverage failed too. | None; 52% had at most f faults. |
| P8 | 15 correct leaders were replaced. | None was, and the p99 after the overload was 47 ms. |

At 2,000 a second the council decided about 1,350 entries a second, so the backlog of the faults hardly drained. Waits exceeded 1.2 s from the second second on.
The run at 300 a second was too short to stand for the 20 minutes.

`96efcec` ran all 40 rounds at 300 a second, on 17 cores, while other tests used the rest and the same disk. It had 692,332 operations, 536,546 entries and 55 membership changes.
All 453,482 calls were answered, no correct leader was replaced, and the ten equivocators were convicted. Only `P7 bounded wait` failed, for 98 of 411,575 waits.
They fell in three episodes of 1 to 3 s: beside flooding members (2.26 s), beside mixed Byzantine faults (1.35 s), and beside slow responses (1.42 s). None was traced.
The one overload coincided with more than f faults, so the latency after it was not checked.

## A machine for each member

The question was whether the calls without an answer came from the product, or from one machine that is too small for 31 members and their clients. Only separate machines can tell.

Seed 18148 ran once on `985428ab`, with 6 rounds of 30 s at 2,000 scenarios a second. Each member had a virtual machine with 4 cores, the load one with 8, and the overload two with 4, on the national round trips.
Other tenants took up to 45% of a machine.

All 529,108 calls were answered, no correct leader was replaced, and only `P7 bounded wait` failed, for 1,107 of 493,369 waits. In nearly every such wait the block came about 60 ms before the answer, while other calls took 200 ms, so the request had not reached the council.

| Pattern | Example |
|---|---|
| A few calls that were sent together are answered one by one, about 200 ms apart. | Ten calls from 89.7 s waited 1.2 to 2.5 s. |
| The backlog of an outage is starved beside new calls. | The quorum returned at 21 s, and its last calls ended at 69 s. The longest waited 59.9 s, of a timeout of 60. |

The load has since gained role grants, FIDO keys, forged citations, and the lists of leases, freezes and unacknowledged uses. A list must now also omit what had ended before the call. The shares of the earlier scenarios and the schedule of a seed are unchanged.

## The last adversary search

Two searches ran for 30 minutes on `63d6486d`, beside other work on four cores. Each finding was then replayed on `9237f40b` or later code. None broke a safety check.

`bulwark-lab search --seed 7351 --workers 3` made 2,165 runs and shrank 11 findings, all of which the later code still has. All but the last row have light clients, whose calls the Byzantine members withhold.

| Findings | Class | Result | Bound |
|---|---|---|---|
| 6 | A leader that is never replaced | A p99 of 496 to 708 ms, and 845 ms before shrinking. One tactic suffices: the leader censors or forges the inline requests, or delays its messages by 110 ms. | 450 ms |
| 2 | One Byzantine leader, beside the restart of an honest member | 1.36 and 1.66 s, and 3.0 s before shrinking | 1.2 s |
| 2 | A correct leader, beside such a restart | 1.13 and 2.18 s, and 2.4 s before shrinking | 1 s |
| 1 | A correct leader is replaced | It hands over, 0.7 s after a restart beside withheld votes. That is probably the handover that a fence forces, which the manual states, in a form that the score does not excuse. | None is replaced |

The worst run with two Byzantine leaders had 3.0 s against 1.6, and was not shrunk.

`search --stability --seed 7352 --workers 1` made 113 runs, replaced no correct leader, and found two slow recoveries, each 1% over its bound. Neither recurred on the later code.
An earlier one of 131 runs, with seed 4102 on `83b4185d`, found that ten principals with large requests have a correct leader replaced on slow machines. `TestFindingsOfTheSearchMeetTheirBounds` has that strategy and two of the table's.

## Twenty minutes with a machine for each member

Seed 18148 ran once on `60105430`, with `--rounds 40 --round-duration 30s` and `--rate 2000`, on the same kind of machines as [the short run](#a-machine-for-each-member). **It failed.**
On six sampled member machines, other tenants took 5 to 22% on average and up to 63%. Two later commits, `7272780f` and `210de01a`, changed the client and were not in this run.

| Check | Result |
|---|---|
| Operations; log entries; faults; membership changes | 4,657,505; 3,402,232, equal on all 31 members; 482; all 54 |
| P1 to P5, decisions, single use, refusals, reads, lists, real-time order | No violation. All ten equivocators were convicted. |
| `P6 clients answered` | **7,714 of 3,100,724 calls got no answer.** At `6b59d59`, on one machine, that was 46%. |
| `P7 bounded wait` | **162 violations**, from the seconds 4, 5, 55, 60 and 548. The waits with at most f faults had a p50 of 130 ms, a p99 of 622 ms and a longest of 5.5 s. |
| `P8 correct leader stays` | No violation: 61 view changes left a faulty leader, and 21 had more than f faults. Only 129 s had a correct leader and at most f faults. |
| `P8 latency after an overload` | Not checked, since the overload coincided with more than f faults. |
| `coverage` | **P7 applied to 11% of the honest submissions**, against a minimum of 20%. So the few violations of P7 and P8 show little. |

**A gateway starved its backlog,** which [the final runs](#the-final-runs) no longer show. The clients' logs of slow requests have timeouts at about 250 s and 530 s, a minute after an outage beside floods. Most spent the whole minute in the client's window and were never sent.
They were of the four busiest engineers. The report's examples are of the hostile flooder, and the share of each was not counted.

**Restarted members returned slowly.** By the members' logs, 29 restarts took over 15 s until the member voted, and the longest 146 s. A member counts as faulty until then, which caused the low coverage.
The slowest one was restarted again after 21 s, and then downloaded the whole log of 2.9 million entries before it voted. The others are not traced, and their times may also include a further fault.

The check of this record took over 8 minutes and 20 GB on 8 cores.

## Two short runs on separate machines

Seed 18148 ran for 180 s with `--rounds 8 --round-duration 20s --batch-faults` and `--rate 2000`, once on `c0ac8b2a` and once after the client's timeout for copies. Every call got an answer, no correct leader was replaced, and the coverage was met.
Only P7 had violations, of three causes.

| Run | Violations | Cause |
|---|---|---|
| First | 2, of 5.6 and 5.9 s | The checker timed the refusal of an expired principal's altered retry, for which a client waits 5 s for a withholding member. It no longer times a refused request. |
| First | 194 in the seconds 4 and 5, of up to 1.8 s | Sampled calls spent up to 570 ms in the client's own verification, and 600 ms in its window. The load process lagged by up to 350 ms in that run. |
| Second | 1,063 in the seconds 0 to 2, of up to 2.4 s | The load process lagged by 315 to 593 ms in those seconds, and sampled calls spent up to 1.2 s in the client's verification. |

The attacker's floods run in the honest clients' process. At the start it also derived 5,000 keys, and collected its small heap very often. It now derives them before the start, and collects as rarely as the lab's load.
That is a guess from the lag, and no profile shows it. If the lag stays, the attacker needs a process of its own.

## The final runs

The question was whether the 20 minutes pass after the fixes of the request path, which needs a machine for each member. Each run had seed 18148, `--rate 2000`, a load machine with 8 cores, and eight machines that offered 32,000 requests a second in an overload.

| | `31019870`, 40 rounds | `3d1c3631`, 40 rounds | `3d1c3631`, 2 rounds and 2 overloads |
|---|---|---|---|
| Operations; log entries | 4,793,147; 3,524,457 | 4,804,833; 3,698,744 | 412,430; 552,270 |
| Calls, all of which were answered | 3,150,751 | 3,141,490 | 298,911 |
| Waits with at most f faults: count, p50, p99 and longest | 677,522; 79, 393 and 1,001 ms | 676,046; 83, 446 and 1,238 ms | 164,805; 104, 825 and 1,406 ms |
| Violations, all of `P7 bounded wait` | 0 | **1** | **184** |
| View changes from a faulty leader, and beside more than f faults | 49 and 4 | 44 and 2 | 5 and 0 |
| The p99 after an overload | [It reached no member.](bugs/tests/overload-of-the-long-check-reaches-no-member.md) | Not checked: more than f faults | 304 and 137 ms |

The one violation of the second run is an administrator's request at 809 s, while the load process lagged by at most 43 ms. It was not traced.
Those of the third were sent in the seconds 3, 4, 7, 32 and 89. The load process lagged by up to 454 ms during the waits of the first two, and by at most 122 ms during the others, which were not traced either.
`P6 no vote after disk loss` had 174 and 150 cases in the first and third run, and none in the second: it needs a block of the epoch in which the disk was lost.

In the second run, the median restart took 0.7 s until the member voted. 21 of 291 took over 15 s, and the longest 68 s. All but one of those had a lost or stale disk, and that time grows with the log.
The check of a long record takes 7 minutes and 25 GB on 8 cores.

A model that wrote none of the product also checked a record of its own on `fc88c25e`, twice, with a small council on one machine and no Byzantine member. 41,000 calls beside faults had no violation in 725,000 cases of 97 checks.
