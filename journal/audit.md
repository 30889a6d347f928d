# Reading the log without trusting or slowing its members

## Problem

A regulator must replay billions of entries from members of which ten may lie, and must not slow approvals. Tiles alone
are a poor transport for that: a bundle holds 256 entries, a member must decompress a frame to build one, and bundles
carry no headers, so the chain cannot be checked.

## Decisions

**Proofs use tiles; bulk reads use the stored frames.** A member sends frames as they lie on disk, and the archive holds
the same bytes, so one reader serves both. Tiles remain for outside tools, and for naming the wrong entry: a frame only
shows that some entry in it is wrong, and the leaf hashes of another member show which.

**Every chunk ends at a QC.** The first design linked frames and anchored only the last header. It needs no signature
checks, but an export would write forged entries long before the anchor failed, and a failure would name no source.
Verifying one QC per 32,000 entries costs about 0.5 ms, and makes each chunk stand alone.

**A QC of a retired membership also needs a consistency check.** Otherwise one Byzantine member with leaked old keys could feed an
export. The check reads a few tiles per chunk, and only for history before the last key change.

**Ranges are found by bisecting verified blocks.** A `locate` endpoint would take one round trip in place of 20 to 35.
But a search is only complete if its start is right, so the answer would need verifying anyway, and the archive has no
such endpoint.

**Replay anchors on a commit QC, not on a checkpoint.** A halted council has no fresh checkpoint. The API at first also
refused auditors unless the member was voting, which we found when a generated council halted by accident. A runbook
rehearsal then showed that the tile export waited for a checkpoint that would never come; it now warns and takes the last one.

**A rollback is a later time with a smaller size.** "Smaller than last time" would accuse every lagging member.

**Full replay applies in order and re-executes in parallel.** The first plan ran one state machine per core, each
applying all chunks but its own. Immutable state made that unnecessary: one machine applies the logged outcomes, and
each run of 1,024 entries is decided again against the state before it. Signatures are batched across blocks, since a
block at 300 requests/s has only about three.

**The throttle follows the growth of the log.** A fixed rate is either too slow for an idle council or too fast in an incident.

## Measurements

The tables are [below](#full-tables).

### Interference

Median p99 of five alternating runs, at 2,000 requests/s on 32 Zen 3 cores:

| Version | No auditors | Control | Auditors |
|---|---|---|---|
| First | 32.0 ms | not run | 55.2 ms (+73%) |
| One member per proof | 31.8 ms | 33.2 ms | 33.7 ms (+6%) |

The throttle was not the problem. Each `audit prove` process confirmed the membership with 11 members, fetched the
entry from one, the checkpoint from another and the tiles from a third: about 14 TLS handshakes, and the frame was
decoded twice. It now asks only the member that served the entry. Other changes to the members landed between the two
measurements and the first had no control, so the gain of this change alone was not isolated.

One run between these two was discarded, because the host was overloaded: its cores waited 3,337 s for the host's,
against 7 and 12 s in the others. It gave medians of 186, 433 and 544 ms. Under CPU starvation auditors do hurt.

### Replay speed

The target of a million entries a second a core was missed: 0.5 million for the blocks of 300 requests/s and 0.8 million
for those of 2,000, on Zen 3. A busy Zen 5 machine, where SHA-256 then ran in 16 AVX-512 lanes, gave 0.69 to 1.02 million
for the former. A profile there showed 45% in hashing (leaves, one root per block, headers), 20% in decompression and
11% in TLS and HTTP/2.

| Tried, five alternating runs on that busy machine | Median, entries/s | Kept |
|---|---|---|
| As shipped | 763,000 | |
| Dropping each frame's entries once verified | 833,000, but slower in three of five pairs | No: within the noise, and it loses the data that names a wrong index |
| `GOGC=400` | 873,000 | No: the heap grows 2.5 times; users can set it |

The AVX-512 code has since left the product. The Zen 3 machine could not use it, so its table was not taken again. With
`crypto/sha256` alone, one core of the busy Zen 5 machine gave these, in thousands of entries a second, over three runs
on a log of 2 million entries:

| Log written at | Default | `--full` |
|---|---|---|
| 300 requests/s | 519–536 | 37–40 |
| 2,000 requests/s | 723–798 | 37–41 |

Checking only the final root and not every header would save the roots and header hashes, but it would not verify the chain.

A second attempt kept `crypto/sha256`:

| Change | Measured on one core | Before | After |
|---|---|---|---|
| [Pre-padded batches](log-store.md#padding-for-cryptosha256) | Frame benchmark, 3 entries a block, Zen 5, two runs | 585,000 and 645,000 | 874,000 and 892,000 |
| That, and decoding into one reused frame without keeping blocks | Whole replay, 300 requests/s, Zen 3, three runs | 479,000 to 518,000 | 655,000 to 688,000 |
| The same | Whole replay, 2,000 requests/s | 779,000 to 802,000 | 989,000 to 1,050,000 |

The two Zen 3 columns are from different sittings, and the gain of the reused frame alone was not isolated. The replay
keeps the compressed frames, so it still names a wrong index. The profile is now 48% inside the SHA instructions' routine,
12% decompression and 13% TLS and HTTP/2. The roofline at 3.2 entries a block is 16 compressions of 43 ns (6 for the
leaf, 2 for a node, 6.6 for the roots, 1.3 for the headers) plus 0.15 µs of Snappy: 1.2 million a second on Zen 5, with
free transport. No two blocks share work in their roots, because the fold starts at the smallest subtree. So a million at
300 requests/s needs multi-buffer hashing, for which I found no usable Go library.

A third attempt, on one core of a shared 4-core Zen 5 virtual machine (2.6 GHz) with 4 members and 4 million entries, also
missed. Five alternating runs, in thousands of entries a second:

| Prototype | Runs | Median |
|---|---|---|
| As shipped | 606, 572, 549, 587, 643 | 587 |
| HTTP/1.1, which saves two copies and the window updates | 606, 670, 582, 548, 678 | 606 |
| One reused buffer for the compressed frames | 609, 674, 619, 656, 677 | 656 |
| Both | 623, 718, 631, 676, 621 | 631 |
| Hash batches of 16, not 8 | 589, 701, 561, 704, 660 | 660 |

None was kept. The shipped code gave 580 to 729 in six other runs there, so the gains are within the noise, and the reused buffer loses
the data that names a wrong index. `Frame.WalkChain` alone took 0.97 µs an entry, of which 0.65 in the SHA instructions' routine, and Snappy
0.21 µs. So that core would stay below 850,000 with free transport.

### Not done

- From members, `--full --from N` rebuilds the state from genesis, because they keep only their latest snapshot.
  A [mirror](mirror.md) computes its own.
- A search by principal scans its whole time range. An index would be fast, but a member could leave matches out of it.

## The auditors' cost, measured four times

| Commit and host | No auditors, median p99 | Control council | This council |
|---|---|---|---|
| Before the replay speed-up, quiet | 31.8 ms | 33.2 | 33.7 (+6%) |
| `1db08f7`, host withheld 1,768 core-seconds | 52.1 | 176.0 | 144.7 |
| `1db08f7`, otherwise idle virtual machine | 41.8 | 56.7 | 49.8 (+19%) |
| The same, 10 minutes later | 60.0 | 152.8 | 144.4 |

In the last three the control, which never touches the measured council, did more harm than the auditors. So they mostly measure the host. I did not find out whether the faster
replay, which moves more data in the same time, has a share in it.

## Auditors on their own machines

The setup and the final figures are [below](#effect-on-approvals). All figures here are p99 in milliseconds.

### The members' CPU was never the problem

Commit `d469232`, whose replay took chunks from all members in turn, with no bandwidth limit and alternating runs:

| Auditors | Runs | Median |
|---|---|---|
| None | 144.4, 99.2, 90.9, 88.0, 82.9 | 90.9 |
| Proofs only | 128.8, 105.6, 90.2, 89.9, 91.1 | 91.1 |
| Proofs and replays | 137.7, 115.1, 92.6, 90.9, 90.3 | 92.6 (+2%) |
| The same, with frames paced in writes of 16 KiB and a burst of 128 KiB | 129.1, 99.8, 95.4, 90.5, 105.0 | 99.8 |

The last run of the last row had 3.4 cores of steal time on one machine. In profiles of three members the auditors' handlers
added 2.5% of CPU time, and their HTTP/2 writes 2%.

One earlier round gave 143.9 without auditors and 163.2 with them (+13%), with up to 1.3 cores of steal time. I then replaced the three member machines with the most steal time.
For about two minutes after `bulwark-lab history` had written its copies, the council also stalled for 60 to 100 ms every 5 s.
A restart of the members did not bring the high p99 back, so I suspect the host's writeback. The first pair of each series without a bandwidth limit lies in that time.

### The links between sites were

A member machine sent 19 MB/s with replays and 2.6 without, and a link between sites may have only 100 Mbit/s. With that limit, one run of 14 s each:

| Setting | p99 | Replayed entries/s |
|---|---|---|
| No auditors | 102 | |
| Replay from all members | 549 | 161,000 |
| Paced as above | 446 | 156,000 |
| Paced, and 1 MiB/s a member in place of 4 | 427 | 180,000 |
| 1 MiB/s, not paced | 293 | 182,000 |
| Replay from the auditor's own site | 95 | 379,000 |

I had guessed that the throttle's burst of 1 MiB was the cause. But a member's limit cannot protect a link that six members share and whose
capacity none of them knows. Members of one site have consecutive IDs, so the rotation also sent most concurrent chunks over one link. And
`--site`, which replay, search and export accepted, had no effect on bulk reads.

**Decision: bulk reads prefer one site, by default the nearest.** Alternating at 100 Mbit/s, the old replay gave 693, 734 and 889, with 11 view changes, and the
new one 93, 95 and 98, with none, under whichever leader the old one had left. The cost: without a bandwidth limit two replays read 344,000 to 378,000 entries/s, against 355,000 to 529,000.

The first version chose the site that answered one poll first. In one of two runs the local machine had 2.5 cores of steal time, and the replay chose a
site 8 ms away (122 against 101 without auditors). It now takes the minimum of up to 16 round trips a member, and chose its own site in all 26 replays, after that machine was replaced.

Not done: the choice is made once, and failure counts rank above it. A long replay whose whole site restarts moves to the other sites until it is started again.
An auditor can also still fill a link on purpose.

## Full tables

### Replay speed

31 members and the auditor on one virtual machine with 32 AMD EPYC cores (Zen 3), over loopback, with a
generated log of 4 million entries. The auditor is pinned to the given number of cores, and its time includes TLS and
decompression.

`ENTRY_COUNT=4000000 scripts/measure-audit replay`, in thousands of entries a second, as the range of three runs:

| Log written at | Mode | 1 core | 4 cores | 16 cores |
|---|---|---|---|---|
| 300 requests/s | Default | 655–688 | 2,131–2,250 | 5,420–5,767 |
| 2,000 requests/s | Default | 989–1,050 | 3,215–3,435 | 7,675–8,642 |
| 300 requests/s | `--full` | 34–38 | 114–129 | 315–321 |
| 2,000 requests/s | `--full` | 39–42 | 138–143 | 356–370 |

The default mode reaches its target of a million entries a second a core on the blocks of 2,000 requests/s, and misses
it on those of 300. Each block costs a Merkle root and a header hash, so an entry takes about 16 SHA-256 compressions at
3 entries a block and 9 at 20. `--full` on 16 cores is 9 times as fast as on one.

One core of a shared Zen 5 virtual machine (2.6 GHz), reading from 4 members, is no faster: 590–712 and 815–1,006 by
default, and 29–40 and 34–46 with `--full`.

### Effect on approvals

The target is a rise of at most 10% in the p99 of approvals. 31 members run on five 8-core Zen 5 virtual machines, with the
[network of the other measurements](../docs/performance-machines.md#hardware) and a generated log of 6 million entries. Twelve
more machines run the clients:

| Clients | Machines | Achieved |
|---|---|---|
| Operators | 2 cores at each site | 2,000 requests/s |
| 300 auditors, each fetching the proof of a random index every 3 s | 3 cores at each site | 100 proofs/s; p99 249–271 ms, including process start |
| Two auditors, replaying the whole log in a loop | 8 cores each, at `north` and `south` | 340,000–381,000 entries/s together, limited by the members' throttle |

Runs of 22 s alternate between no auditors and all of them, and the first 2 s of each are not counted. Latencies are in
milliseconds. No request, proof or replay failed, and the leader did not change.

| Between each pair of sites | Auditors | p99 of five runs | Median | Most steal time of a member machine, cores |
|---|---|---|---|---|
| No bandwidth limit | None | 120.9, 96.8, 86.9, 86.3, 83.8 | 86.9 | 0.5, 0.5, 0.4, 0.2, 0.3 |
| | All | 111.5, 97.4, 89.8, 85.4, 90.9 | 90.9 (+5%) | 0.7, 0.4, 0.5, 0.3, 0.3 |
| 100 Mbit/s | None | 85.4, 83.9, 86.4, 85.4, 85.8 | 85.4 | 0.3, 0.3, 0.1, 0.1, 0.1 |
| | All | 87.0, 91.9, 90.3, 87.9, 90.0 | 90.0 (+5%) | 0.2, 0.1, 0.1, 0.1, 0.2 |

Members limit their own bulk reads, not the use of a link. Two replays that read from all sites over the links of
100 Mbit/s raise the p99 to 693–889 ms and cause view changes.

```sh
bulwark-lab history --dir council --entries 6000000 --hosts host0,host1,host2,host3,host4   # once; copy it to every machine
bulwark member run --dir council/members/07 &      # for each member, on its site's host
bulwark-lab run --council council/council.json --site north --rate 400 --duration 22s --retries 0 \
  --seed "$SEED" --start-at "$T" --history north.jsonl   # at each site; the p99 is over all five files
bulwark audit prove --index "$((SRANDOM % 6000000))"     # 60 loops at each site
bulwark audit replay                                     # in a loop, until the run ends
```

`scripts/measure-audit interference` runs the same clients on one machine. There the auditors' own CPU use dominates: the p99
rises by 19% to 141%, and as much when they read another council.

## The commands before the third release

Each command ran on one core (`GOMAXPROCS=1`) of a shared, busy AMD EPYC virtual machine, with a warm page cache and the [generated log](../docs/storage.md#measured-costs)
of 3.2 million entries. The table has the slowest of three runs, from before the third release, at `c7647b6`. The commands use every core by default.

| `bulwark audit ...` | Entries a second | Seven years on one core, extrapolated |
|---|---|---|
| `mirror`, from idle members over loopback | 210,000 | 4 days, and 10 TB |
| `replay --source mirror` | 550,000, against a target of a million | 33 hours |
| The same with `--full --to 200000` | 23,000 | 33 days |
| `report --source mirror --resource floodgate/north/0001` | 430,000 | A minute for each day in the range |
| `export --source mirror --format parquet` | 160,000 | 5 days, and 4.5 TB |

At the end of the fifth round, a log of 1 million entries gave 190,000, 410,000, 34,000, 300,000 and 160,000 in that order, on another shared machine. The two are not comparable:
the machines differ, and the start of a command counts for more in the smaller log.
