# CPU time for each request in floods and overloads

## Problem

On five machines, seven members share the leader's eight cores. In a flood or an overload that machine runs out of CPU, and the leader looks late
([stability.md](stability.md)). The aim was to remove work without changing a rule, a decision or a format.

These are the shares of all members' CPU time before the changes, for 7 members on 8 CPUs with 2,000 honest requests a second (`bulwark-lab run --profile`, one run each).
The rows overlap.

| Work | Overload of 50,000/s | Ten principals, 30,000/s | Ten principals, 28 KB |
|---|---|---|---|
| Signatures | 27% | 31% | 22% |
| The consensus goroutine | 33% | 28% | 31% |
| Cedar | 8% | 8% | 6% |
| The cost estimate | 6% | 7% | 6% |
| Allocation | 7% | 8% | 7% |
| System calls | 13% | 9% | 17% |

The machine was a 32-vCPU AMD EPYC with a load average of 15 to 65 from other jobs, and up to 20% of its time stolen. The same build used 53 to 130 µs
for a request from one minute to the next, so alternating runs of processes resolved nothing. Two methods did: running both builds at once on the same CPUs, and
switching a change on and off between the blocks of one benchmark.

## What was kept

| Change | Measure | Before | After |
|---|---|---|---|
| One term for each key in a batch | `BenchmarkVerifyAll`, µs a signature: 256 of the default load | 15.0, 14.6, 18.1 | 12.1, 12.3, 12.3 |
| | 256 of ten principals | 14.1, 13.5, 17.3 | 9.6, 9.7, 11.7 |
| | a QC, whose keys all differ | 21.9, 16.8, 22.8 | 19.0, 17.8, 17.5 |
| No client signatures in a block that has a QC | Mean ms from proposal to commit at 8,000/s, for one of two members on one CPU | 64, 644, 1,219 | 131, 33, 30 |
| Evaluation beside the estimate | µs a request on the consensus goroutine, blocks of 200 | 10.8, 11.4, 11.4 | 2.7, 2.9, 2.8 |
| | the same, with the verifier's time except signatures | 19.1, 20.4, 20.3 | 19.0, 19.9, 20.1 |
| | `Build`, as a share of the leader's CPU time, one run | 7.9% | 3.4% |
| A bound in place of the estimate | µs a request without signatures, blocks of 200 | 19.0, 19.9, 20.1 | 17.1, 18.1, 18.1 |
| | blocks of 25 | 33.2, 32.8, 35.7 | 29.8, 30.0, 32.5 |
| A cache of verified signatures | Signatures of blocks that three of 10 members skipped: default load | none | 11, 13, 16% |
| | with a flood of small requests; of 4 KB in three copies | none | 9, 11, 18%; 5, 9, 24% |

The rows in µs a request are medians from a scratch benchmark of the lab's policy and population, which flushed the processor's cache before each block.
The cache's gain is below what the runs of processes resolved. By arithmetic it is 1 to 4% of a member, and with 31 members it depends on the rebroadcasts.

All five together, with two councils of 4 running at once, in µs of a member's CPU time for each log entry:

| Load beside 2,000 honest requests a second | Without | With |
|---|---|---|
| 12,000/s of the default load | 159, 165, 194 | 144, 146, 173 |
| 12,000/s from ten principals | 226, 257, 214 | 193, 235, 200 |
| 820/s of 4 KB, in three copies | 288, 295, 278 | 275, 287, 269 |
| 1,000/s of 28 KB, in two copies | 301, void, 280 | 286, 313, 265 |

Both councils were starved in the first two rows, and 1 to 10% of the honest requests failed in each. The gain there went into 6 to 15% more entries, and not into idle time.
In the void run one council gave no result. The battery has not measured these changes by themselves.

## Decisions

**Merged keys, after all.** [signatures.md](signatures.md) refused a second implementation of the validity rule. It now decides only that a whole batch is valid: after a failure the library
verifies each signature. `TestVerifyAllAgreesWithSingleVerification` compares the two on the ZIP-215 edge cases, and on pairs of errors that would cancel under equal coefficients.

**A QC replaces the signature checks only for a member that has not begun them.** The first QC of a block needs 21 members that verified it, so a forged approval still needs 21 keys.
The first version trusted every certified block, and a transcript showed that a member then committed a block that it had itself found forged. Such a block is verified again.
The change bounds the lag of a starved member. It saves nothing while the member keeps up, because verification starts before the QC exists.

**Evaluation moved, although that saves no CPU time.** I expected the warm caches to save 2%, and they saved nothing. It stays for two reasons. A turn is serial, and a starved thread
gets a fixed share of a core. And the council's capacity, from which block sizes and the floods' spare share follow, is measured from the verifier's time alone: cheaper signatures would
have raised it by more than the real gain. With the evaluation there, that time is about what it was for the default load. A result is used only under the same registry, for a resource that is not frozen,
and never for a policy that may read the time.

**The bound is that of the largest plain request.** A bound by action and size alone is useless: 60 bytes can hold a list whose comparison costs several units, and the lab's ordinary request
already uses 35 of its unit's 50 µs. For flat values of up to 64 bytes the bound is 2 µs above the estimate. Most of the estimate's remaining time is the first lookup of the resource, which the evaluation needs anyway.

**The cache holds digests, not inputs.** A parsed input would save its parse and estimate too, but it keeps its whole frame in memory.

## Not kept

| Idea | Result |
|---|---|
| Huge pages for the heap, with `madvise` | No gain in three paired runs of processes. In five pairs of the benchmark, -4 to 20% of the time without signatures, with a median of 8. It needs the runtime's address range. |
| Refusing a shed principal before parsing | With 88% of 4,000 submissions a second refused, all parsing at the port was 2.1% of a member, and queueing the refusals 0.5%. Refusals already share their message and their write. A malformed request would get another reason. Not built. |
| Fewer copies of large requests | All copying was 3.8% in the 28 KB flood, and the largest caller had 0.6%. SHA-512 and SHA-256 had about 2% each. Not built. |
| Fewer allocations | A request allocates about 7 KB. The largest part, 13%, is the library's tables, and no other is worth 1% of the time. The collector itself takes 2%. Not built. |
| A cache of the conditions that read only attributes | About 2% by the profile, and only where many principals have equal attributes. Not built. |
| A lower scheduling priority for the verifier's thread | On the leader's machine the other members would lag and skip signatures, which is the slack that it lacks. But any other process could starve the verifier, and a stop of the world would wait for it. Not tried. |
