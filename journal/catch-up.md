# Catch-up

**Problem.** A member 6.5 million entries behind must vote within 30 s (60 s across sites) while 2,000 requests a second
continue, with their p99 up by at most 10%, and with ten peers lying.

## Apply every block, or start from a snapshot

The first version used a snapshot only beyond 8.4 million entries. I expected the download to be the limit. It is CPU:
about 6.5 µs an entry at three entries a block. A profile of the returning member showed where:

| Part | Share |
|---|---|
| Decoding and verifying frames (a third of it QCs) | 27% |
| Encoding and writing them again | 24% |
| Appending, which hashes again | 13% |
| Applying to the state | 9% |
| Garbage collection | 9% |

Both paths were run on five 8-core machines with the round trips of `national-wan.json`, 31 members, 2,000/s and a lag
of 6.5 million. The runs of one member alternated. Each cell lists the runs in order.

| Returning | Path | Voting after, s | Whole log after, s | p99 before, ms | p99 until the log is whole, ms |
|---|---|---|---|---|---|
| One member | every block | 24.3, 26.5, 21.6 | the same | 95.9, 91.5, 89.7 | 105.2, 105.4, 98.8 |
| One member | snapshot | 2.5, 2.1, 2.5, 2.4, 2.5 | 25.8, 25.8, 29.5, 25.7, 27.9 | 113.8, 96.1, 90.7, 85.8, 87.0 | 105.0, 97.9, 98.0, 89.7, 95.7 |
| A site of six | every block | 4.4 million entries after 41 s, then stopped | | 112.8 | 124.0 |
| A site of six | snapshot | 6.2, 5.2 | about 63 (three disks filled), 54.4 | 94.4 | 107.3 |

Applying every block raised the median p99 by 15% and missed the target; the snapshot path raised it by 8%. Backfill is
cheaper because it stores the peer's frames as they are and never touches the state. So the threshold became three
segments, a little above the two that a snapshot start downloads at peak load. Both paths remain in the product, and
`LedgerOptions.SnapshotLag` selects between them.

What the snapshot path costs: until the backfill ends, the member cannot serve the skipped range, and it has discarded
its own incomplete segment. That is one copy fewer of up to a million entries, for about half a minute.

Not done: storing a peer's frames unchanged on the block path too. By the profile it would save about a third, but only
for lags under 3 million entries, which already take about 10 s.

## Choosing sources

- **Blame.** A frame's blocks after its QC are unproven. If they were passed on, a later mismatch could be the fault of
  either of two peers. So a download hands over only runs that end in a verified QC, and asks the same peer for one more
  frame if necessary.
- **Slow peers.** A timeout for each frame lets a peer trickle just inside it. Comparing peers with the fastest fails
  when the five nearest all lie. So each peer has a fixed budget, 0.5 s plus 1 s for each 8 MiB, which doubles with its
  failures. On a slow network everyone fails once or twice and the budget then fits.
- **Who gets work.** Giving work to any idle peer would hand the next range to a staller, with its doubled timeout,
  whenever the good peers are busy. Only the peers with the fewest failures get work.
- **Deadlock.** With three peers, later ranges that hold their peer while they wait for the applier would starve the
  first range. A range therefore buffers a bounded batch and releases its peer before it waits.

## Crashes in a snapshot start

Making the start atomic would mean writing the newest segments to a staging file first, and then again to the log. A
damaged segment inside the deduplication window needs a "no state yet" condition anyway, so an interrupted start uses
that: the ledger opens without state, and the member catches up before consensus starts. The window is then filled by
the ordinary backfill, newest segment first, so no peer is trusted to say where the window begins.

## Wrong guesses

- I first looked for missed membership changes only when fewer than a quorum were connected. A replacement member, or
  one that missed only its own rotation, is connected: its peers dial it. But its own streams present a key that they
  refuse, so catch-up returned at once, for ever. A runbook rehearsal hit it three times out of three. The trigger is now
  a log that does not grow.
- The tests' faulty peers at first all failed in the same accidental way: an empty write blocks on `net.Pipe`, so
  their second request timed out before they could lie. A test that expected such a peer to succeed exposed it.
- The first generated history halted the council. Its last QC held votes that the members' fresh WALs lacked, and 21
  members rightly concluded that their disks had been rolled back. The generator now ends with a seal.
- I expected the backfill's CPU to be what disturbs the others on one machine. It was the disk: each 150 MB segment was
  flushed by one fsync. Over five runs on a quiet 32-core machine the p99 rose from 32.7 ms (31.5 to 42.0) to 47.1 ms
  (41.2 to 48.4), and to 147 ms for a whole site. Beside a writer at 48 MiB/s, the longest 8 KiB fdatasync took 59, 53
  and 71 ms with one fsync a segment, and 5, 15 and 26 ms with one each MiB. A restored segment is now synced each MiB.
  With that, five runs gave 36.5 ms (35.8 to 38.1) before and 37.3 ms (36.1 to 40.0) during, and a whole site 35.9 and
  43.1 ms; other changes had moved the baseline in between. The five-machine runs above predate this change.

## A whole site at once

One member cost the p99 2%, but six cost it 14% to 20%. I expected the disk again. A p99 for each second, with one
change at a time, showed CPU instead. All rows are single runs of six members on 32 Zen 3 cores, p99 in ms.

| Variant | Before | During | CPU seconds of the six |
|---|---|---|---|
| As it was: 48 MiB/s, fsync each MiB (the host withheld 146 core-seconds) | 36.9 | 59.1 | 241 |
| fsync each frame | 36.4 | 46.5 | 230 |
| No chain or QC check in the backfill | 35.1 | 43.7 | 123 |
| Everything on tmpfs | 31.9 | 35.9 | 190 |
| Served at 30 MiB/s, fsync each 250 KB | 34.6 | 39.2 | 201 |
| No lag at all, the first second only | 35.2 | 47.7 | 9 |

Without any disk the rise was still 13%. The machine had idle cores throughout, so the likely path is hardware that
virtual cores share. The backfill hashed every frame twice, once for the chain and once for the index. With that
removed, [batched hashing](log-store.md#padding-for-cryptosha256) and one reused frame, it takes 2.4 µs an entry on Zen 5, half of it for the chain.

The next six runs had that code and a lag of 4.4 million:

| Variant | Before | During | Log whole after, s |
|---|---|---|---|
| Each server limited to 30 MiB/s | 35.2 | 38.2 | 60 |
| Each client limited to 30 MiB/s, fsync each MiB | 35.3 | 39.1 | 24 |
| The same, fsync each 250 KB | 34.4 | 37.2 | 28 |
| The same, fsync each 4 MB | 34.3 | 38.1 | 28 |
| The same, `sync_file_range` each 250 KB | 34.3 | 38.9 | 24 |
| The same, `sync_file_range` each MiB | 34.3 | 37.3 | 24 |

The ways to flush differ by no more than the noise, so the portable fsync stayed, each 256 KiB. The 60 s and 28 s pointed
at a bug: each member kept its first randomly chosen source for the whole backfill, so members that chose the same one shared
its rate to the end. Ties are now broken for each segment, and a server's rate feeds two clients.

Five runs with a client limit of 30 MiB/s then gave 36.1 before and 40.4 during, +12%: still a miss. That rate is needed
only to restore 43 million entries in four minutes, and the member already votes. So a backfill is now spread over 200 s,
between 12 and 30 MiB/s. Five runs gave 36.9 and 39.7, +8%. Part of that gain is dilution: the first seconds, in which six
processes start and restore their state, are the worst, and now weigh less in a longer window.

What it costs: the log is whole after 82 s instead of 27, and the limit on the snapshot start moved voting from 1.8 s to
3 s, or 6 s with a full segment. At 43 million entries nothing can be spread, and one run gave +17%.

On five machines, five runs of a site gave a p99 of 104.9, 110.7, 104.5, 83.5 and 74.3 before, and 114.3, 97.4, 104.0, 97.3
and 75.0 during. The variation between runs exceeds any effect. The p50 rose in all five, by 1 to 7 ms.

## A paused member at full size

At 10,000 requests/s the lab's clients, which ran at idle priority, overloaded their cores and a third of the requests
failed before the member woke. It had missed 2.4 million entries and applied them in 11 s. At 5,000/s none failed, and it missed
3.3 million, which exercised a snapshot start inside a running process. Both runs were on a loaded machine, so their latencies mean nothing.
