# Where a member's CPU time goes

**Problem.** The first working council used 18.8 cores for 31 members at 2,000/s, and the target is 10. The starting
estimate was 30 µs a request, which is under 2 cores. So almost everything was a cost per block.

Figures are for all 31 members on one 32-vCPU AMD EPYC machine without a WAN, from 6 to 10 s runs of `bulwark-lab run`. Other jobs were
running, so they are single runs that only rank the changes; [docs/performance.md](../docs/performance.md) has the alternating ones.

| Step | Cores | Note |
|---|---|---|
| All-to-all votes, 10 ms blocks | 18.8 | On a saturated machine, which stretched the interval |
| A relay per site | 17.3 | 16 socket writes per member and block, at 97 blocks/s |
| `GOMAXPROCS=4` for members that share a machine | 16.4 | 2 gave 16.0 and 1 gave 14.0, but p99 rose from 29 to 41 and 64 ms |
| One relay when there is no WAN | 15.5 | 8.6 writes per member and block |
| 15 ms blocks | 13.3 | |
| 16 ms blocks and 500 µs of timer slack | 10.4 | See below |
| 20 ms blocks | see docs | [block-interval.md](block-interval.md) |

## The profile hid the largest single item

Go's profiler accounted for 114 of 139 CPU seconds. I assumed that the rest was kernel time in interrupts. `perf` showed that 15% of all
samples were in `runtime.sysmon`, which the Go profiler does not sample. That thread sleeps for 20 µs at a time, and returns to that
period whenever it takes a processor away from a thread in a system call, which every fsync causes. It made 24,000 context switches in 6 s in
each member, and each costs a timer interrupt in a virtual machine.

There is no runtime setting for it. `prctl(PR_SET_TIMERSLACK)` stretches those sleeps, but only for the calling thread, and
`AllThreadsSyscall` is unavailable in a binary that links cgo. A child inherits the slack of the thread that forks it, so `internal/provision/localcouncil`
sets it there. The WAN emulation uses `timerfd`, which ignores slack. A production member has a machine to itself and does not need it.

## What did not help

| Attempt | Result |
|---|---|
| Profile-guided build, three alternating runs on a quiet machine | 11.2, 11.5, 11.0 cores against 10.8, 11.6, 11.2. The time is in assembly and the kernel. It also slows a first build, so there is no `default.pgo`. |
| `O_DIRECT` with `O_DSYNC` for the WAL, in a test of 31 writers | 217 and 231 µs of CPU a write against 302 and 317, and the same latency. That is 0.3 cores, for aligned buffers and a fallback on file systems without it. Not taken. |
| Faster policy evaluation | It took 14 µs a request in the member against 3 µs in its benchmark. The difference is cold caches, since each member wakes on another core. It falls to 6.5 µs with large blocks. |

The collector took 8% with Go's default headroom, because the heap is small and the garbage is not. The member now keeps
about 64 MiB of headroom, or 40% of a large heap, and collects about once a second at 2,000/s.

## What remains

At 2,000/s and 97 blocks/s the profile was: QC signatures 22%, client signatures 13%, socket reads and writes 16%, the scheduler 10%, WAL writes 9%,
execution 8%. At 12,000/s it is client signatures 39% and execution 13%, and one more request costs 33 µs on each member.

## Fewer heartbeats: less than it looked

An idle council uses 3.3 cores, nearly all for 9,300 heartbeats a second, so I expected to save 2.5 cores at any load. A build with a 400 ms
interval saved 1.2 cores at 300/s over the WAN, 0.2 at 2,000/s without one, and 0.1 to 0.3 of a real site's 4.7, with no change in latency (one run each).
A heartbeat is expensive when it wakes an idle process, and cheap when the process is awake. Heartbeats also carry the watermark, so fewer of them
lengthen the rollback that can go unnoticed. Not taken, but [idle members now omit repeated ones](run-to-completion.md#idle-heartbeats).

I also considered verifying only every few commit QCs on a member with no waiting client, about 1 core. It would let most members lag a certificate
by 25 ms, and answer "not found" for it. Not built.

## Everything at once, once a second

Grouping latency by the block's position in its second showed that the blocks just after the start took 2.7 to 2.9 ms longer, on real machines too.
That is the checkpoint: 930 messages and as many `crypto/ed25519` verifications in a few milliseconds. Smaller peaks came from the log sync and the collector,
which run in step because members start together and allocate alike. A quorum hides any ten slow members, but not 31.

Cosignatures are now delayed by up to 400 ms, periodic tasks have a random phase, and the headroom is drawn from 48 to 80 MiB. The peak is gone. In two
alternating pairs on a busy machine p99 was 80.8 and 80.2 ms against 82.9 and 79.2, so the gain in p99 is below what those runs resolve.

## Why 300/s stays more than 10 ms above the floor

A lone request is about 9 ms above the floor, so the wait for the next block may cost 1 ms, which needs about 250 blocks/s and 35 cores.

| 300/s, emulated WAN, one run each | p50 | Cores |
|---|---|---|
| Default, 10 ms | 50.6 | 17.3 |
| 7 ms | 49.9 | 20.1 |
| `GOMAXPROCS=2` | 51.2 | 16.0 |
| `GOMAXPROCS=1` | 53.2 | 13.5 |

I suspected the shared disk, with its 6,000 fsyncs a second. With the data on tmpfs the vote stage fell from 1.7 to 0.7 ms and the median at 2,000/s by 4 ms, but
5 ms blocks were still no better than 10 ms (52.7 and 54.1 against 52.0 and 50.8). So each added block costs the others as much in contention for cores
as it saves in waiting. On real machines with six members each, 14 ms blocks were as good as 10 ms, and 7 ms were 4 ms worse.

## The second pass

**Problem.** A block cost 0.18 core-seconds at 2,000/s, and the target was 11 cores with a worst p99 of 66 ms. The figures here are from the machine and the runs described in
[vote-routing.md](vote-routing.md#bundles-after-all), where the bundles' own gain is 1.3 cores. Shares are from profiles of all members, some on a busy machine.

| Change | Gain by itself | Cost |
|---|---|---|
| Deferred commit QCs | 17.2, 17.1, 16.5 cores to 16.3, 15.5, 15.9 | No change in the wait. A member with nothing waiting commits 8 ms later on average, and at most 50 ms. |
| A plan for each policy's cost estimate, a cache of principals and resources, and no second check of the known votes in a QC | Together 19.8 and 18.5 cores to 17.7 twice. The estimate fell from 4.9% to 2.7%, and lookups from 2.6% to 1.4%. | 128 KiB for each registry |
| Dropping the WAL's pages from the cache after opening it | 17.7 cores with and without, in one pair. Walking folios had been 1.9 of the WAL's 4.6 points in a kernel profile. | None |

**Deferral is decided by the member and carried out by its relay.** The plan was to hold unverified commit QCs and verify one when needed. That keeps the message and its wake-up, and
lets a liar fill the slot. A flag on the commit vote needs no unverified state and no timer: a member defers only when it has already voted for a later block, so the last QC of a burst always
comes. The price is that sites near the end of the prepare phase never have such a block, and a follower still verifies about 1.4 QCs a block, not 1.2.
With many light clients about half of the blocks hold a request of each member, so the gain should be smaller; that was not measured. `experiments/eager-commit.patch` is the other design.

**The estimate cost more than the evaluation** that it bounds, because it walked Cedar's syntax tree through interfaces, with cold caches. I rejected a cache of results: its key would
hold the lengths of names and of context fields, so it would rarely hit. `TestEstimatesAreFrozen` pins a digest of 2,000 estimates from the old walk.

**The WAL's page cache.** Recent kernels cache a file that is read in one pass in folios of up to 2 MiB, and ext4 then visits all 512 blocks of one to write or flush 4 KiB.

### Measured or costed, and not taken

| Idea | Result |
|---|---|
| Verifying blocks of under 64 entries on the consensus goroutine (`experiments/inline-verification.patch`) | 14.9 cores against 15.2 to 15.9, one run. It blocks a relay's QCs, and takes the samples from which capacity is estimated. |
| Not verifying a request again at the member that admitted it | It is 1 of 31 verifications, or 0.5% of the time, and needs a shared cache keyed by the request's bytes. The leader already verifies once. |
| Hashing entries once | The whole append to the log store is 0.5% at 2,000/s and 1.1% at 9,000/s. The second hash is also the store's own check. |
| Larger batches of client signatures | 14.2 µs each in a batch of 128, 12.9 in 512 and 12.0 in 1,024, and a bad batch costs that many single checks. |
| Writing a block to the WAL while it is verified | The vote needs a flush after the verification anyway, so this adds a third. Signing first would store votes for unchecked blocks. Not built. |
| Sending a block before the leader's fsync, and its signature after | At most one flush, about 0.5 ms, for 30 more messages a block. Not built. |
| The evidence detector and the mempool | 1.5% and under 1%. Left alone. |

### The roofline

For 31 members, 100 blocks a second and 20 requests a block, with each step at its speed in a warm benchmark:

| Work for one block | Count | Each | Core-ms |
|---|---|---|---|
| Client signatures | 620 | 18.4 µs | 11.4 |
| Prepare QCs, of 19 unknown votes | 31 | 350 µs | 10.9 |
| Commit QCs: 5 relays, 5 waiting members, and a fifth of the rest | 14 | 370 µs | 5.2 |
| The leader's signature; signing two votes | 30; 62 | 33 µs; 25 µs | 2.5 |
| WAL flushes | 62 | 220 µs | 13.6 |
| Messages with bundles only, at both ends | 160 | about 40 µs (an estimate) | 6.4 |
| Estimating and executing | 620 | about 5 µs (an estimate) | 3.1 |
| **Total** | | | **53, or 5.3 cores** |

The council uses 16 cores, three times that. The same signatures take 4.9 cores in the members against 3.0 here, and execution 1.3 against 0.3: 31 processes take turns on
shared cores, so each step starts with cold caches. Most of the rest is waking threads. `GOMAXPROCS=1` gave 12.5 cores against 14.9, but a p99 of 103 ms against 87.

The worst site's floor is 54.5 ms. Its median is 16.5 ms above that: 5 for the next block, 3.3 in each voting phase, and about 5 for admission, the leader and the certificate.
Its p99 is 9 ms later again, of which 5 is the rest of the interval. So I expect 66 ms to be missed on this machine by about 8 ms even with the leader at `east`.
One run with it there had a worst median of 69.3 ms and a p99 of 99, on a host that stole time.

With the changes to the sockets too, one pair of runs gave a worst p99 of 82.0 ms at 15.8 cores, against 91.4 ms at 20.2 for the first release. 300/s took 11.7 cores, and one request a second 1.7.
