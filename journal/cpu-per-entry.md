# A follower's work for each entry, with redemptions

Status: the cuts below are kept. They take a tenth off the work that each entry causes, and a fifth off the part on the consensus goroutine. **The target of half a follower's CPU time is missed.**

## The problem

With 2,000 requests and 1,800 redemptions a second from light clients, a follower of 4 cores took 212 µs for each entry. [Earlier work](cpu-roofline.md) had counted 45 for a plain request.
The old benchmark had no fleets, no reviews and no selection, so it showed neither. `BenchmarkCuts` replays the lab's own mix as a follower gets it, in blocks of 10 ms from 31 origins:

    go test ./internal/lab/history -run '^$' -bench Cuts -benchtime 3x

It parses, verifies, selects, executes, commits and encodes the frames, and requires each header to equal the recorded one.

## Roofline

These are µs for each entry at `d580c500`. The benchmark ran on a quiet AMD EPYC. The last column is from 30 followers' profiles, each on its own machine.

| Work | Floor | Benchmark | In a council |
|---|---|---|---|
| Client signatures, in batches of 40 | 17: the library's multiplication and one square root | 18 | 28 |
| Parsing, estimating and evaluating | 3 (an estimate) | 11 | 19 |
| Selecting and executing | 2 (an estimate) | 8 | 20 |
| Hashing into the log, and compressing | 1.5 | 2 | 5 |
| **Work for each entry** | **about 24** | **39** | **72** |
| Everything else: QCs, sockets, HTTP/2, the WAL, the scheduler and marking the heap | | | 140 |

**About 60% of a follower's time does not depend on the number of entries.** The same machines took 0.78 cores for 3,700 entries a second and 1.38 for 11,000, which is 0.48 cores plus 82 µs an entry.
The target allows 0.43 cores in all. So no change to the handling of entries can reach it: even at the floor, scaled to their speed, a follower would keep about 175 of its 212 µs.

The gap to the floor is cache misses. A lookup of a principal follows five pointers, and the comparison of its name is the hottest line of package `state`. A member sleeps between blocks, allocates 8.5 KB
for each entry, and builds a block on another core than the one that has verified it.

## What was kept

The host's speed varied by a factor of two within a minute, so alternating runs ranked nothing below a tenth. Four builds therefore shared one core at the same time, and their profiles were compared.
The cells are CPU seconds for three passes, in three such runs. Each row includes those above it.

| Build | Verifying | Selecting and executing | In all, with the log | Allocations and bytes for an entry |
|---|---|---|---|---|
| `d1cb5c75`, before | 9.3, 9.1, 9.1 | 3.4, 3.1, 2.9 | 13.2, 12.9, 12.6 | 34.3; 8,500 |
| Less allocation, and fewer misses | 8.8, 8.5, 8.6 | 3.1, 2.9, 2.6 | 12.5, 12.1, 11.9 | 20.4; 5,850 |
| Uses and signers are prepared with the signature | 8.7, 8.6, 8.7 | 2.6, 2.6, 2.4 | 11.9, 11.7, 11.6 | 18.9; 5,850 |
| No repeated checks of names or of expiries | 9.0, 8.5, 8.6 | 2.3, 2.5, 2.5 | 11.8, 11.6, 11.6 | 18.6; 5,850 |

- **Less allocation.** An action's strings share one allocation. A digest, a batch of signatures and a frame reuse their buffers. Predicates read the encoded fields, and box no value. A selection allocates its queues once.
  A table's nodes have 15 rows instead of 63, because each block copies them. The cache of names is four-way, where 4,500 principals had collided in 8,192 single slots. The parts were not timed apart.
- **Prepared uses.** A fifth of the redemptions are of fleets. The consensus goroutine cited each four times, estimated it twice and evaluated it. The digest in its target fixes all that a policy can read of the approval,
  so the estimate and the result hold for as long as the registry does. An estimate also shows that its signer is active, which saves that goroutine five lookups. `TestVerifiedUseFollowsLaterChanges` changes the state between the two steps.
- **The last row** is within the noise. It is kept for long runs, in which the names of a stored fleet are one object for the collector instead of eleven.

Two changes are outside that benchmark. The evidence store orders commit votes by keys without pointers, and the heap profile takes a sample every 4 MiB instead of every 512 KiB.

These are the followers' profiles of one run before and one after, on different hosts. To cancel their speed, each figure is a percentage of the time for client signatures, which hardly changed. Other changes lie between the runs too.

| Work | `d580c500` | After |
|---|---|---|
| Selecting and executing | 71 | 59 |
| ... of which selecting | 17 | 11 |
| Estimating and evaluating | 43 | 42 |
| Parsing | 16 | 16 |
| Allocating; marking | 65; 32 | 53; 25 |
| Sampling the heap | 4.1 | 0.6 |
| Retaining votes as evidence | 10.3 | 8.5 |
| Writing the log | 12.4 | 11.3 |

I expected parsing to gain most, since it had the most allocations. It gained nothing in a council, where its time is the first touch of the bytes and of the memory that it fills.

No decision, hash or stored byte changed: `bulwark audit replay --full` of the new code accepts 82,485 entries that the old code had written under this load.

## What was not taken

| Idea | Result |
|---|---|
| Profile-guided optimization, with 30 followers' profiles | Two councils of 4 at once, on nearly full cores, took 16.9, 17.5 and 16.2 CPU seconds with it, against 16.7, 17.1 and 16.1. One run of 31 machines was within the noise. The first build recompiles every package, which took 9.5 CPU minutes, and the tests build both programs. So there is [still](cpu-per-block.md#what-did-not-help) no `default.pgo`. |
| Huge pages for the heap, `experiments/huge-pages.patch` | The benchmark gained 9 and 10%, even in the signatures. Two councils at once gained 5, 3 and 4%. In one run of 31 machines, 13 followers with them took 28.6 CPU seconds and 17 without took 29.3, which is within the hosts' spread. It needs the address of the runtime's heap, and lets a page fault wait for compaction. |
| Loading the records of a block's principals in stages, so that the misses overlap, `experiments/staged-prefetch.patch` | With the change switched on in every other block, verifying took 34.3, 30.3 and 29.6 µs against 35.5, 31.5 and 30.4. That is at most 1% of a member, for 80 lines that depend on the layout of three types. |
| The first 16 bytes of each key in the tables' nodes, `experiments/inline-key-prefix.patch` | After 90 s of load, lookups gained a tenth and writes lost a fifth, because the copied nodes are larger. Building took 7.7, 7.9, 7.5 and 7.1 s against 7.0, 7.8, 7.0 and 6.6. |
| One hash of each leaf for the state, the header and the store | About 0.5 µs, and the store's hash is its own check. Not built. |
| Cheaper signatures | The time is in the library's additions, and it offers no wider table for a known key. [Vector code](vector-signatures.md) remains the only large gain. |

## What stands in the way

- **Signatures are a quarter of a follower,** with those of QCs, and at the library's speed. Larger batches are cheaper, but cost latency.
- **The rest of an entry's work is flat.** Copying, comparing keys and clearing memory lead it, and each is under 1% of a member.
- **Building slows as the state grows.** It took 8 µs an entry over 15 s of load, and 14 over 180 s, in single runs before these changes, of which the longer also collected more often. Much of the difference is the searches for earlier uses and recent approvals, whose trees then exceed the processor's cache. A run of 30 s does not show it.
