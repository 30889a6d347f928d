# The client API and the Go client

All timings on real processes come from one 32-core AMD EPYC machine that other jobs were using (load average 25 to 110).
They are good for CPU seconds and for collapses, and poor for small differences in latency.

## Problem

A client must get a certificate past ten members that may be frozen, slow or Byzantine, and pay for a bad member once. The same
code must run as one busy process at 4,000 requests/s and as each of 1,000 machines at 2/s, and neither may multiply its
load when the council is slow.

## Design

| Option | Outcome |
|---|---|
| Send each request to f + 1 members | Not built: 11 signature checks, proofs and QCs a request. |
| A random member for each request | Not built: every request needs its own QC verification (0.5 ms), and a bad member is paid for again and again. |
| One preferred member, with hedges and races | Chosen. One QC serves a block, and only a member that has won a race takes over. |

Read authentication has two levels, because `status` asks 31 members and a smart card should sign once, while a token that
is valid at every member could be replayed by a Byzantine member. A first draft let the RFC 6962 leaf hash prove that a reader already holds
an entry. Hash tiles are public, so that would have opened the log to every principal; it is the plain SHA-256 of the entry.

The tests run real servers, TLS and HTTP/2 over an in-memory WAN under `testing/synctest`, so they assert delays without
depending on the machine. Longest wait in simulated time, where a request takes 30 ms at home and 50 to 70 ms elsewhere:

| Preferred member's fault | Longest wait |
|---|---|
| Stopped, syncing, false refusals, corrupt or wrong entries | 53 to 56 ms |
| Frozen, 1 s slow, or its whole site frozen | 153 ms |
| Answers but does not forward | 140 ms |
| Cold client, the ten nearest members faulty | 133 to 450 ms |

On 31 real members with the WAN profile at 1,000/s, a site with corrupt responses, then one with slow responses, then one paused
gave a longest wait of 201 ms and no failure.

## What was wrong

1. **Members that answer but do not forward.** Once a hedge had got the request ordered, the nearby Byzantine member answered first, so
   it won every race and absorbed the hedges. Ten of them held a request for 23 s. Counting strikes failed, because second-round
   hedges looked like a stall of the council. What separates the two is duration: a stall's calls end in one burst. Evicting on a
   longer run left 3 to 5 s. Taking the last member tried as successor, and not probing the others, gave at most 450 ms in 100 runs.
2. **"Batches form by themselves."** They did not: at 4,000/s a client, a write takes less than the gap between requests, and most
   signatures were verified singly. A 2 ms pause on streams with 64 calls outstanding, at 20,000/s on 7 members, alternating:

   | | Member CPU seconds | Client CPU seconds |
   |---|---|---|
   | Send at once | 41.1, 38.0, 43.1 | 18.3, 16.0, 16.3 |
   | Batch | 34.3, 36.6, 32.2 | 15.4, 15.3, 12.8 |

3. **Overload fed itself.** Members answered in 0.1 to 0.3 s while clients waited 9 s. Each failover copied the whole backlog;
   members proved the stale copies from disk ahead of fresh results, looked slow, and caused the next failover. Shed requests then
   drained at a tenth of the success rate. 25,000/s for 6 s on 31 members, above what the shared machine could carry; cumulative,
   one run each except the last:

   | Change | Certified/s | Failed | Submissions for 150,000 requests | Urgent p50 |
   |---|---|---|---|---|
   | None | 4,100 | 1,411 | 224,000 | |
   | A window of 2,048 calls, newest first; each recovered call earns two retries | 7,400 | 0 | 401,000 | 3.5 s |
   | Old retries are proved off the sender's goroutine; retries speed up only while nothing is shed | 13,200 | 0 | 329,000 | 265 ms |
   | A shed call sends one copy at a time, with backoff | 11,000; 12,800 | 0 | 297,000; 274,000 | 522; 164 ms |

4. **A budget that suits one busy client is a storm from a thousand idle ones.** With a reserve of 500 tokens, a client at 2/s made 597
   submissions and 26 connections for 20 requests in a 10 s stall. A reserve of 20 gave 51, but ten Byzantine members then cost a busy client up to 1.3 s.
   Spending the last tokens only on distinct members was worse (4.4 s). A burst in proportion to the client's own rate gives 58 submissions and
   14 connections, and keeps the failover times.
5. **A block went out in parts.** A stream's sender woke at the first outcome, so the QC was sent more than once. The wake-up now follows the block.
6. **Two refusals could be contradicted by the log**, which the independent check found. A suspended principal's refused request could be
   approved after the resumption, so it is now ordered and denied. A member that was committing old blocks claimed that entries were absent.

## Still slow

1,000 clients in one process, all started within 500 ms, as one principal at 2,000/s on the council's own machine: no failure, a first request
of 2.5 s at the median, and from the third second on p50 31 ms and p99 2.1 s. They made 53,000 submissions for 24,000 requests, and the
largest member took 156 MiB. The start of 5,000 TLS connections competes with consensus for the same cores there.

## Clients stayed on a member of another site

On real machines the median of the client at `central` was 51 ms in one run and 71 in the next, and a lone request there once took 92 ms. The histories name the
answering member: it was at `north`, `east` or `west`. Two things put it there. A first handshake that took over 40 ms let another site win. And the first 300 ms of
load on a cold council are slower than the hedge delay, which looks like a preferred member that does not forward.

Probes should have corrected that, and did in the tests, where the sites are 40 ms apart. But a probe's copy lands in the same block as the original, so a nearer member
wins only by the way back, 4 ms from `north`, and the margin was an eighth of the latency. It is now a sixteenth; with none, a Byzantine member could win its way back at will.

The client now moves to a member of its own site that answers one probe, however late. My first version skipped the probe, and kept returning to a site that was cut off. It spaces such moves by an interval that doubles, which bounds what faulty members of that
site can cost. In the next five runs with the leader at `central`, the median there was 52 to 59 ms, against 51 to 71 in the seven before.
