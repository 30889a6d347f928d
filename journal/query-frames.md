# Query frames

Status: built.

## The problem

A device asks f + 1 members for each redemption, and [may not reuse an answer](device-confirmations.md). With 1,000 devices and 2,000 actions a second, that is 645 queries a second at each of 31 members, five times its submissions.
They went on a `ConfirmStream`. The handler does almost nothing, but `net/http` passes each message between the connection's reader, its serving loop, the handler and a goroutine for the write, about ten times.
The client had three goroutines for each stream, and started another for each query. A load machine used 3.6 to 4.2 ms of CPU time for each call, and at 6,000 actions a second some could no longer keep up.

## The least possible

| | TCP segments | Reads and writes at each side | Signature checks at the client |
|---|---|---|---|
| A query | 3: the query, the answer, and a delayed ACK | 1 write, and 2 reads, of which the second finds nothing | None |
| A request | 4, since the commit comes after the delayed ACK | The same | 1 QC |
| A redemption with 31 members | 4 + 11 × 3 | 12 times that at the client | 2 QCs |

Only the row of the query was counted; the others follow from it. Each side needs one wake-up for a message. The empty read cannot be left out, because Go's poller is edge-triggered and forgets an edge that comes before the next wait.
The streams were already at these counts of segments and system calls. What they wasted was handoffs, each of which may wake another thread.

## Options

| Option | Verdict |
|---|---|
| A second port or connection with a simple protocol | It doubles a device's connections and handshakes, which are the cost of a failover. |
| An HTTP/2 server of our own | It would help released clients too, but replaces hardened code on an open port. |
| UDP | It saves the ACK, but needs cryptography of our own, and another firewall rule. |
| Members announce each redemption to its device | 2 segments in place of 3, but the device then waits for the slowest of 11 members to build the block. |
| One more type of frame on the same connection | Chosen. |

Both sides agree on the frame by ALPN, so nothing is probed, and a released member gets calls as before. A wrapper between TLS and `net/http` takes the frames out of the input, and inserts others between the frames of the output.
The member's reader answers at once. At the client, the confirmation's goroutine writes all queries, and each connection's reader passes its answer to the router. Only the last answer wakes the caller.

The check is the same: f + 1 addresses, under their pinned keys, answer queries that were sent after the redemption began. Anything but a plain answer, such as a transition, takes a call.

- **No write may wait.** One frozen member would otherwise hold up the queries to the ten others. So TLS writes into a buffer, as between members, and a goroutine takes over if the socket is full.
- **`net/http` sees no query,** and would close a connection without a stream as idle. Every 15 s, a query to such a member is a call.
- **The price of a query fell** from about 600 to 290 bytes. Most of a device's connections show no signature, and share 2,000 units a second. At the old price, 7,200 actions a second would have used three quarters of that at the average member.
- **The lab's faults wrapped only HTTP handlers.** `corrupt_responses` and `slow_responses` now reach the frames too, and `connection_flood` has the pattern `query_frames`.

## Measurements

300 clients confirmed twice a second at four idle members, on a busy machine. The two builds of the client alternated, and the figures are for one query. The members' figures are above their idle level, which varied.

| | On a stream | As a frame |
|---|---|---|
| The client's CPU time, µs | 401, 410, 327 | 262, 253, 251 |
| Its context switches | 2.0, 2.3, 2.2 | 1.0, 1.0, 1.0 |
| Its allocations | 30 | 24 |
| Its goroutines | 22 | 16 |
| The member's CPU time, µs | 306, 320, 262 | 272, 217, 250 |
| Its context switches | 1.5, 1.3, 1.3 | 0.8, 0.6, 0.7 |
| Segments, reads and writes | 3, 2 and 1 | 3, 2 and 1 |

With 31 members and 20 load machines, `steady-light --redeem 0.9` ran once with each build in one sitting. The builds without frames each had other changes.

| | Without frames | With frames |
|---|---|---|
| The load machines' CPU time for a call, ms | 4.1, 4.2, 4.4 | 3.2 |
| Queries and the HTTP/2 server at a follower, % of its profile | 13.3, 14.8 | 9.6 |
| Failed calls at 6,000 actions a second | 1,485 of 347,756 | 0 of 209,554, in a shorter run |

The latency of single runs shows nothing, because the hosts varied more.

## Two smaller questions

**Reviewed decisions.** `Wait` asks f + 1 members, and each read and verified the frame of the pending entry before it found the decision. At 6,000 actions a second that was 3.1% of a follower, and 0.8% at 2,000.
A member now looks for the decision in its frames in memory first. That left 0.3% at 2,000; the higher rate was not profiled again.

**The heap.** I expected rarer collections, and huge pages against the cold caches, to be worth about 10% together. One run with 31 members gave each a variant by its ID (`experiments/heap-variants.patch`). These are the medians of seven or eight members.

| Variant | CPU time, s | Collection and assists, % | Resident memory, MiB |
|---|---|---|---|
| None | 16.2 | 3.8 | 446 |
| Huge pages, by `madvise` | 17.4 | 4.1 | 492 |
| 200 MiB more headroom | 16.2 | 1.9 | 640 |
| Both | 18.4 | 1.6 | 704 |

Huge pages showed no gain, though the members' hosts differ by more than that could be. The headroom saves 2% for 200 MiB. Members with 1,570 connections already have 820 MB resident, and the lab's bound in an overload is 1 GiB. Neither was kept.

## What remains

A load machine's profile has 3.2 ms for a call. QCs are 40% of it, at about 0.6 ms each, of which three quarters is the library's multiplication. The queries' goroutines are 17%, and the scheduler 13%.

A query still costs a member about 75 µs, of which 30 are system calls. The handler alone takes 16 µs, because a member wakes for each query with cold caches.
Queries are 5.8% of a follower, and the HTTP/2 server about 4% for submissions and reads.

- **Submissions as frames** would save at most those 4%, and need flow control of their own. Not built.
- **Fewer checks of QCs.** A device must check the approval before it sends anything, or anyone could make it sign and submit. A cache for all clients of a process would help only the lab.
- **Fewer queries** need the change of the protocol that [the earlier entry](device-confirmations.md#reusing-an-answer-for-3-s) describes.
