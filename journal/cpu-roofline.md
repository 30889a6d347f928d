# How far a member is from its roofline

Status: three changes are kept. The target of 12 cores at 2,000 requests a second is missed, and the rest of the gap has no single cause.

## The problem

A request cost a follower about 45 µs, of which its signature needs 12 to 14, and a block cost three times its roofline. With redemptions the p99 at 2,000 requests a second was 170 to 190 ms against 72.

## Roofline

| Resource | Floor | Measured |
|---|---|---|
| CPU for a request, at a follower | 12 to 14 µs for its signature, so 150,000 a second on 2 cores | 56 µs in an overload on separate machines: 0.92 cores for 16,400 a second. That allows 35,000 on 2 cores. |
| CPU for 100 blocks of 20 requests, 31 members | [5.3 cores](cpu-per-block.md#the-roofline), or [7 to 8](run-to-completion.md#roofline) with the necessary wake-ups | 13.5 to 15 cores |
| Packets | One for each message, 31,000 a second | A fifth more: of 15,070 segments a second that 10 members sent, 2,620 were bare acknowledgements. |
| Bytes between sites at 2,000 a second | 2 MB/s: 250 bytes to each of four other sites | 8.7 MB/s with relayed proposals |

So the network is no limit, except at a leader that sends every request to 30 members. The followers of that overload used under half of their cores, on hosts that withheld up to 1.2 of them.

These are shares of a follower's time in that overload, with the new request path and before the changes. They are from four members' profiles.

| Work | Share |
|---|---|
| Client signatures | 23% |
| QCs | 9% |
| Evaluating the policy; estimating its cost | 9%; 3% |
| Selecting the inputs of a block; executing them | 8%; 5% |
| Garbage collection | 5% |
| The log store; the WAL | 4%; 2% |
| Reading sockets; the scheduler | 3%; 3% |
| Parsing | 3% |

## What was kept

### Predicates for plain conditions

Most of an evaluation went into Cedar's records, which are maps that it sorts, hashes and clones. Conditions on Booleans, integers and strings are now also compiled to closures that read the request directly.
[An earlier entry](policy-evaluation.md#speed) refused an evaluator of our own, since replay would depend on semantics that only we test. A predicate therefore has no errors of its own: on a missing attribute, operands of two types
or a list in the context it gives up, and Cedar evaluates the whole request. No estimate changed. A cache of results was the other option, but it would depend on how often the values of a context repeat.

`TestPredicatesAgreeWithCedar` compares whole results under all five rules versions. A million random requests, of which predicates decided 280,000, showed no difference. It found seven of eight planted bugs, and the eighth once it drew sets of mixed types.

    go test ./internal/lab/history -run '^$' -bench Follower -benchtime 2x

| For each entry | Before | After |
|---|---|---|
| Allocations, blocks of 20 | 33.0, and 5,310 bytes | 15.5, and 4,460 bytes |
| The same with redemptions | 39.3, and 6,100 bytes | 19.9, and 5,030 bytes |
| `Preverify` in µs, blocks of 20 | 36.3, 35.9, 28.8 | 32.0, 28.3, 28.2 |
| The same with redemptions | 29.1, 36.5, 28.8 | 30.8, 28.8, 32.9 |
| The same, blocks of 400 | 24.8, 25.3, 22.6 | 23.6, 18.6, 23.5 |

The times are from a shared Xeon at 2.1 GHz, whose noise exceeds the gain. In profiles of members the evaluation fell from 0.32 to 0.12 of the time of the client signatures, under different loads.

### The lab's reviewed requests

I expected the p99 with redemptions to be a shortage of CPU, but five members on idle cores had it too: 94 ms against 66. The slow calls were the 3% that need reviewers, each of which took two round trips.
The lab submitted every request with `SubmitSigned`, which asks a quorum whether a pending entry already has a decision. `Submit` and `bulwark request` skip that for a new ID, and now the lab does too.
**This corrects the measurement, and no user waits less for it.** It also saves 21 calls for each such request.

Both changes together, with 31 members on 32 cores of an AMD EPYC and the earlier request path. The runs took 10 s and alternated. The host withheld 171 CPU seconds from the first run after the changes, and at most 41 from the others.

| Load | Figure | Before | After |
|---|---|---|---|
| 2,000/s, WAN | p99, ms | 85, 75, 75 | 103, 74, 72 |
| | Members' CPU seconds | 179, 170, 172 | 170, 158, 165 |
| The same with `--redeem 0.9` | p99 of requests | 216, 218, 191 | 231, 140, 98 |
| | p99 of redemptions | 180, 174, 137 | 237, 141, 106 |
| 5,000/s with `--redeem 0.9`, no WAN | p99 of requests | 9%, 8%, 2% fail | 8% fail, 295, 236 |
| | Members' CPU seconds | 309, 301, 292 | 272, 248, 250 |

### Two threads for members that fill a machine

`bulwark dev` and the lab gave each member a `GOMAXPROCS` of 4. It is now twice the member's share of the cores, and 2 to 4. [An earlier pair of runs](run-to-completion.md#what-did-not-work) had shown the gain, but I had expected a loss at high rates.
On the new request path the medians show none, and the p99 at 16,000 a second is too noisy to rank. **A member with a machine of its own gains nothing.** These runs took 8 s, and those of the last row 4 s.

| Load | Figure | 4 threads | 2 threads |
|---|---|---|---|
| 2,000/s, WAN | Members' cores | 17.2, 15.1, 15.4 | 14.2, 13.5, 14.0 |
| | p99, ms | 79, 70, 68 | 70, 68, 69 |
| The same with `--redeem 0.9` | p99 of requests | 250, 241, 243 | 236, 223, 233 |
| 5,000/s with `--redeem 0.9`, no WAN | p99 of requests | 2,001, 590, 2,333 | 288, 363, 417 |
| 16,000/s, no WAN | p50; p99 | 337, 348, 277; 2,002, 1,292, 913 | 257, 245, 221; 1,804, 2,342, 606 |

In the third row, that commit's limit on the leader's inline bytes sent the requests through batches, so that ordering took 94 ms instead of 20.
At 5,000 a second 62, 0 and 196 requests failed with 4 threads, and none with 2. At 16,000 it was 147, 0 and 0 against 85, 295 and 0.

## What was not taken

The multiplication of a batch, in µs for each signature, on the Xeon. The columns differ only in how they call the library.

| Signatures | The library's choice | Always Straus | Always Pippenger | Keys apart from the rest | Sparse coefficients |
|---|---|---|---|---|---|
| 21 | 14.7 | 14.9 | 33.1 | 16.0 | 14.0 |
| 100 | 10.9 | 10.9 | 11.2 | 11.2 | 9.9 |
| 250 | 7.8 | 10.3 | 7.9 | 9.4 | 7.2 |
| 1,000 | 5.3 | 9.1 | 5.4 | 7.1 | 5.1 |

By a count of additions I expected Straus to win up to 380 signatures, but its scan of the digits costs more than it saves. So the library's threshold is right, and only a larger batch helps.
A random coefficient with 13 to 16 nonzero digits, spread over 250 bits, has about the entropy of 128 dense bits and needs fewer additions. It would save 1% of a member, and put our own argument into the soundness of every check.

| Idea | Result |
|---|---|
| More precomputation for each key | The library already keeps a table for each. Its loop doubles 256 times whatever the scalars are, so tables of shifted points save nothing. Not built. |
| A heap headroom that follows the allocation rate, up to three times | With 4 starved members and 200 clients, collection took 4.6 and 4.7% against 4.8 and 5.8%, and page faults 0.8% against 0.45%. It may pay on separate machines, where an overload of light clients had 16% in the collector. |
| Delayed acknowledgements | At most a sixth of the packets. Not built. |
| A table for the active segment's fingerprints, which a lookup scans | The scan was 0.8% of a member after 150 s of an incident. Building the table would cost every member about a fifth of that. Not built. |
| Fewer blocks | It is the only large item left, and [costs latency](block-interval.md#after-bundles): 2.4 cores for 3 ms. |

## Against the targets

`7e818df3` has the new request path and client. It missed 12 cores by about 2.4, at a p99 no higher than the fourth release's. Its cores are within the noise of that release's.
With redemptions its p99 on the WAN was 125, 104 and 129 ms for requests and 130, 95 and 128 for redemptions. That is 1.4 to 1.8 times the p99 without them, where the target is 1.25.

At 5,000 actions a second, 7 to 9% of its requests timed out. That is worse than the table of the threads, whose commit `da0dd26b` had the earlier client and allowed a busy principal more of a block.
The waits grew from the first second, the median stayed near 200 ms, and hardly a redemption failed. That fits the busiest principal being served at half of its 650 requests a second, but the failures were not traced.

`3d6b5a5c` [gives busy principals more of a large block](shares.md). In alternating runs it failed 0, 25 and 0 of about 50,000 requests, against 9,246, 4,587 and 3,127, and its members took 269, 255 and 251 CPU seconds against 313, 297 and 289.
Its p99 was 3,135, 474 and 294 ms, so it still misses 250. The earlier request path had 295 and 236 in its two undisturbed runs.

## What stands in the way

[The manual](../docs/performance.md) has the figures of `a92936c8`. It misses three targets, and the capacity in an overload was not measured again on one machine.

| Target | `a92936c8`, on a busy host | `6df00ba7`, in the four runs from which the host withheld least |
|---|---|---|
| 12 cores at 2,000 requests a second | 15.9 to 16.5 | 13.5 to 14.0 |
| A p99 of 91 ms with redemptions | 103 to 236 | 75 to 88 |
| A p99 of 250 ms at 5,000 actions a second | 208 to 493 | 285 to 320 |

The columns did not alternate, so they show the hosts as much as the code. The fourth release took 15.5 to 18.1 cores beside the first. The second also had the [reuse of confirmations](device-confirmations.md#reusing-an-answer-for-3-s), and runs of 7 s with shorter delays before a use. Its vector code did not run on that processor.
**I did not rule out that the later changes cost CPU time.** The leader's own relay, for one, adds messages to each block.

These are shares of all members' profiles at `985428ab`, with redemptions on one machine.

| Work | 2,000 a second, national WAN | 5,000 a second, no WAN |
|---|---|---|
| Batches of signatures, of clients and of QCs | 28% | 30% |
| System calls | 17% | 9% |
| Selecting and executing a block | 9% | 18% |
| Allocation, which overlaps the other rows | 7% | 7% |
| Costs and the policy | 6% | 8% |
| The scheduler | 6% | Under 4% |

- **Signatures** are the only large item. [Vector code of our own](vector-signatures.md) halves them, but the project rules that out, and the library has nothing left to give.
- **The rest is flat.** Outside signatures and system calls, no function has 2% by itself. Fewer blocks would save cores, and [cost latency](block-interval.md#after-bundles).
- **With redemptions one machine is full.** The members and the load take about 22 of the 32 cores on average, and all members work on one block at the same time. So each core that the host withholds shows in the p99.
- **Without a WAN the leader sends every copy of a cut itself,** so only 3,000 units a second go inline. A request then waits 69 ms for its block at 5,000 actions a second, against 42 ms for the votes. With redemptions that raises the median at 2,000 a second from 26 to 81 ms.
- **A device's f + 1 queries** cannot be removed without a weaker check or [a second kind of key](device-confirmations.md#reusing-an-answer-for-3-s).

## Before and after the last tuning

The figures of `a92936c8` looked worse than those of an earlier sitting, so `985428ab` and `a75b3b5c` alternated on one quiet machine, with `bulwark-lab run --rate 2000 --duration 12s --timeout 5s --wan examples/national-wan.json`. No call failed.

| Measure | `985428ab` | `a75b3b5c` |
|---|---|---|
| p99 of the worst site, ms | 84, 73, 74 | 74, 75, 72 |
| The same with `--redeem 0.9` | 206, 139, 210 | 115, 122, 97 |
| p99 of all sites with `--redeem 0.9` | 115, 105, 111 | 101, 109, 91 |
| CPU seconds of both runs, with their clients | 709, 690, 682 | 688, 695, 670 |

So the tuning costs no CPU time, and shortens the tail with redemptions.
