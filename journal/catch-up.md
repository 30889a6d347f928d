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

## A site at the full rate

Whole runs differ by more than the effects in question. So `experiments/backfill-variants.patch` makes six members backfill
without end at 30 MiB/s, and all processes switch to another variant each second, in random order. Each row has 20 such
seconds of one run on 32 Zen 3 cores, in which the host withheld 13 core-seconds.

    bulwark-lab history --dir big --entries 5100000 --keep-lags 4400000
    EXP_MODES="x xs N NR NV NVI NF ND NO NP NVF NRVIO" EXP_DURATION=240s \
        bulwark-lab catch-up --dir big --behind 25,26,27,28,29,30 --lag 4400000 --window 8s

| Mode | Variant | p50, ms | p99, ms | User cores | System cores |
|---|---|---|---|---|---|
| x | No backfill | 24.1 | 35.1 | 7.2 | 2.8 |
| xs | No backfill and no scrub | 24.0 | 35.2 | 6.9 | 2.7 |
| N | Download only | 24.6 | 36.0 | 7.6 | 3.1 |
| NR | The same, with reused buffers in client, server and scrub | 24.4 | 35.3 | 7.4 | 3.0 |
| NV | Download and verify | 25.2 | 37.0 | 10.2 | 3.1 |
| NVI | The same on a `SCHED_IDLE` thread | 24.8 | 36.3 | 10.2 | 3.4 |
| NF | Download and write, fsync each 256 KiB | 25.3 | 36.5 | 7.6 | 4.1 |
| ND | The same, then `FADV_DONTNEED` | 24.8 | 36.3 | 7.7 | 3.4 |
| NO, NP | Download and write with `O_DIRECT`, 256 KiB or 1 MiB | 24.9, 24.8 | 36.2, 36.3 | 7.7 | 3.3, 3.2 |
| NVF | Download, verify and write, as the product did | 25.8 | 37.8 | 10.2 | 3.8 |
| NRVIO | The same with reused buffers, `SCHED_IDLE` and `O_DIRECT` | 25.0 | 36.2 | 10.1 | 3.4 |

There is no single cause: verification costs the p99 about 1 ms, the garbage of one allocation a frame 0.7, and the
writes 0.5 to 0.8. Requests that the six answered were no slower than the rest, so the cost lies in sharing the machine,
not the process. The variants never seal a segment. Reading that code showed one more burst: the 6 MB index was flushed by
one fsync, 1.2 times a second for the site. Its share was not measured by itself.

The product now reuses the buffers and syncs the index each 256 KiB. Three runs at a lag of 43 million, in this order, decided on the page cache:

| Variant | p99 before, during, ms | p99.9 from 12 s on, ms | Read from disk, GiB | Host withheld, core-seconds |
|---|---|---|---|---|
| Both changes and `FADV_DONTNEED` | 35.4, 39.4 | 45.1 | 3.9 | 25 |
| Neither change | 35.0, 39.1 | 43.7 | 0 | 25 |
| Both changes | 35.1, 37.8 | 40.9 | 0 | 8 |

Not adopted:

- **Dropping the pages, or `O_DIRECT`.** I expected a gain, from the 0.7 system cores. The one run with dropped pages showed none. The likely cause is that
  segments are then read back from the disk, by the scrub or for a peer, with a readahead of 8 MiB. `O_DIRECT` had no whole run.
- **A lower thread priority.** A second run of variants met a busy host, which withheld 701 core-seconds. The median p99 of a second
  was 38.5 ms without backfill, 44.3 with it, and 42.1 to 42.5 with `SCHED_IDLE`, nice 10, `SCHED_BATCH` or `sched_yield`.
  The overall p99 was 49.6 ms with the backfill, 45 to 47 with `SCHED_IDLE` and 55 with the other three. But `SCHED_IDLE` lost a fifth of the rate, which misses the four minutes,
  and a starved thread would delay every stop-the-world phase of a member that votes.

Seven runs on another such machine, in this order, at a lag of 43 million:

| Code | p99 before, during, after, ms | Rise | p99.9 during, ms | Log whole after, s | Host withheld, core-seconds |
|---|---|---|---|---|---|
| Both changes | 35.9, 38.0, 33.6 | 5.8% | 43.4 | 208 | 10 |
| Neither | 33.4, 37.6, 35.0 | 12.4% | 40.7 | 204 | 7 |
| Both changes | 34.4, 38.2, 35.4 | 11.1% | 41.8 | 207 | 9 |
| Both changes | 34.9, 38.0, 35.9 | 8.7% | 41.6 | 207 | 6 |
| Neither | 35.4, 37.9, 34.0 | 7.1% | 40.8 | 210 | 6 |
| Both changes | 35.2, 39.1, 35.7 | 10.9% | 43.1 | 206 | 7 |
| Both changes | 36.4, 38.4, 35.2 | 5.5% | 41.8 | 207 | 6 |

The medians with both changes, 35.2 and 38.2 ms, meet the target at +8.5%. But **the changes show no gain in whole runs**: without
them the p99 during the backfill was 0.3 and 0.6 ms below that median. The earlier +17% was one run and did not recur, and the difference
in the three runs above follows the host's load. The changes stay because they remove garbage and bound an fsync, which tests check; a gain on a slower
disk is expected, not measured. What remains is three cores of hashing and QC verification and 180 MiB/s of writes, beside 31 members that work in step.

## A damaged seal beside a damaged frame

In a fault run, two members each logged one failed scrub of a seal. A test now damages each of seven seal files together with
each frame, and with each segment removed. No damaged seal was ever served. But in 34 combinations the seal was refused although its own
frame was intact: the binary search for it ended at any damaged frame, and took missing segments to be the oldest, which is false
for a member that lagged. The search now skips what it cannot read. Where the seal's own frame is unreadable, the scrub fails as
it did in that run, and repair, backfill and catch-up each rewrite the file byte for byte.

## A paused member at full size

At 10,000 requests/s the lab's clients, which ran at idle priority, overloaded their cores and a third of the requests
failed before the member woke. It had missed 2.4 million entries and applied them in 11 s. At 5,000/s none failed, and it missed
3.3 million, which exercised a snapshot start inside a running process. Both runs were on a loaded machine, so their latencies mean nothing.

## All measurements of the first release

Unless stated, runs have 31 members at 2,000 requests/s on AMD EPYC virtual machines, and a history with the block sizes
of 300/s. No request failed. Each run alternates load without catch-up ("before" and "after") and
with it ("during", which lasts until the backfill has ended and the log is whole). Figures are medians and ranges.

### One machine

32 Zen 3 cores and one disk. The newest segment of the history is nearly full, which is the slowest snapshot start at this rate.

    bulwark-lab history --dir big --entries 100750000 --keep-lags 6500000,43000000
    bulwark-lab catch-up --dir big --behind 25,26,27,28,29,30 --lag 6500000 --window 8s [--faults FILE]

| Returning | Lag | Runs | Voting after, s | Log whole after, s | p99 before, ms | p99 during, ms | p99 after, ms |
|---|---|---|---|---|---|---|---|
| A site of six | 6.5 million | 5 | 6.1 (6.0 to 6.8) | 82 (82 to 83) | 36.9 (35.7 to 40.2) | 39.7 (38.7 to 51.7) | 36.3 (35.8 to 37.6) |
| A site of six, a history of 6.6 million | 6.5 million | 5 | 3.0 (2.9 to 3.3) | 79 (78 to 79) | 38.3 (37.4 to 39.0) | 40.6 (39.7 to 41.7) | 38.7 (38.1 to 40.0) |
| A site of six, a history of 44.2 million | 43 million | 5 | 6.0 (5.9 to 6.1) | 207 (206 to 208) | 35.2 (34.4 to 36.4) | 38.2 (38.0 to 39.1) | 35.4 (33.6 to 35.9) |
| One member | 6.5 million | 1 | 5.8 | 82 | 36.6 | 38.4 | 36.6 |
| One member, backfill at 30 MiB/s, a history of 6.6 million | 6.5 million | 5 | 2.8 | 34 | 36.9 (36.0 to 37.7) | 36.9 (36.5 to 38.2) | 37.2 (36.1 to 37.9) |
| One member, with faults | 6.5 million | 1 | 7.1 | 97 | 37.3 | 40.7 | 36.6 |

A site raises the median p99 by 8% at a lag of 6.5 million. Two of its five runs gave 51.7 ms; in those, other tenants
of the host withheld 23 and 63 core-seconds, against 3 to 7 in the rest.

At 43 million the backfill runs at its full rate, and the median p99 rises by 8.5%. Single runs gave 5.5% to 11.1%, two of them above 10%,
and the host withheld 6 to 10 core-seconds in each. The six members take three cores to verify and write 180 MiB/s, on the machine and the disk
of those that vote, so a busy host raises the cost. Such a run needs 55 GB of disk.

In the run with faults, five peers corrupt their responses and five delay each write by 2 s, including all at the
member's site. The member is killed during the snapshot start, and loses power during the backfill. In another run, on a history of
6.6 million entries, the five other members of its site were killed 2 s into the catch-up. It voted after 2.9 s and had the whole log after 82 s.

### Five machines

One 8-core machine a site, with the round trips of `examples/national-wan.json` through tunnels, and the clients on a
sixth machine at `central`. The history has 6.6 million entries, and the six members at `west` lack 6.5 million. Members
run with `bulwark member run`, and the load with `bulwark-lab run --council`.

| Runs | Voting after, s | Log whole after, s | p50 before, during, ms | p99 before, ms | p99 during, ms |
|---|---|---|---|---|---|
| 5 | 5.9 (5.0 to 7.3) | 85 (84 to 85) | 60, 65 | 104 (74 to 111) | 97 (75 to 114) |

The median p99 does not rise, but these machines are noisy: within single runs it changed by -12% to +17%.

### A paused member

One of four members was stopped with `SIGSTOP` for 11 minutes at 5,000 requests/s, and missed 3.3 million entries. Without a
restart it took a snapshot, finished catching up 12 s after `SIGCONT`, and had the whole log after 26 s. No request failed.
The deduplication window at that rate spans two segments, which a member needs before it votes. The machine was loaded, so latencies are omitted.

    echo '[{"start_s": 5, "end_s": 665, "kind": "pause", "target": [3]}]' > pause.json
    bulwark-lab run --members 4 --rate 5000 --duration 750s --faults pause.json

Below the threshold of a snapshot start, another such member applied 2.4 million entries in 11 s.

## A returning site, as the second release reported it

A site of six members returns to a council of 31 that serves 2,000 requests/s, on one virtual machine with 32 AMD EPYC Zen 3 cores and one
disk. The figures are medians and ranges of five runs, and no request failed.

    bulwark-lab history --dir big --entries 100750000 --keep-lags 6500000,43000000
    bulwark-lab catch-up --dir big --behind 25,26,27,28,29,30 --lag 6500000 --window 8s [--faults FILE]

| Lag; history, in millions of entries | Voting after, s | Log whole after, s | p99 before, ms | p99 until then, ms |
|---|---|---|---|---|
| 6.5; 100.75 | 6.1 (6.0 to 6.8) | 82 (82 to 83) | 36.9 (35.7 to 40.2) | 39.7 (38.7 to 51.7) |
| 43; 44.2 | 6.0 (5.9 to 6.1) | 207 (206 to 208) | 35.2 (34.4 to 36.4) | 38.2 (38.0 to 39.1) |

The target is a rise of at most 10% in the p99. The medians meet it, and some single runs in each row missed it. The second row needs 55 GB of disk.
The [journal](catch-up.md#all-measurements-of-the-first-release) also has runs with faulty peers, a paused member and five machines.
