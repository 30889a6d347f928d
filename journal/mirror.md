# Auditing without the council

## Problem

With the members stopped, no command could verify, replay or search a copy of the log, and the ordinary questions of a
regulator needed custom code. The targets, on 100 million entries, were a mirror at the speed of its source, a report of one
resource and one day in 10 s on 8 cores, and a Parquet export of 300,000 entries/s a core. The final figures are in
[the last section](#all-measurements-of-the-second-release). All figures here come from a machine with a load average of 40 to 90.

## The mirror

| Option | Why not, or why |
|---|---|
| A `logstore.Store`, fed with verified blocks | It hashes and compresses everything again on one goroutine, and opening it writes, so no reader could share it. Not built. |
| Small sealed segments for each pass, merged later | `--follow` would make 1,800 files an hour, with overlapping last frames. Not built. |
| **The members' frames, written as they are** | Chunks are verified in parallel, and one goroutine only appends. The sealed files equal a member's, byte for byte. |

The last frame, the transitions and the checkpoint are in one file, so there is one commit point, and a missing or shortened
file is always noticed: the manifest says where the log must end. A reader opens `active` before it lists the segments, so a
seal during a read changes nothing for it.

A reader of chunks checks one QC a chunk, but the mirror must check all: a liar's bad QC in another frame would be stored, and
would fail a later read that happens to end there. It must also check frame boundaries, which no hash covers.

To repair damage, each run must find it. Verifying again costs about 2 µs an entry, as much as a new copy. CRCs alone miss a
deliberate change. The manifest therefore caches each file's SHA-256, at 0.13 µs an entry, and only a file that differs is verified in full.

### Snapshots

Members keep only their latest snapshot, so the mirror applies the log itself and keeps one every four segments. A reader
checks it against the digest in the log, so the mirror's own manifest is not trusted.

| First mirror, 8 cores | Entries | Time | CPU |
|---|---|---|---|
| Snapshots in a second pass over the files | 10 million | 12.2 s | 46 s |
| During the copy, without the deduplication window | 10 million | 6.0 s | 30 s |
| The same | 100 million | 69 s | 258 s |
| And an fsync in the background, in place of one for each segment | 10 million | 7.8 s | 27 s |
| The same | 100 million | 44 s | 279 s |

Leaving out the window took applying from 0.56 to 0.35 µs an entry. The gain of the background fsync is within this machine's
noise: a replay from the same members took 40 s beside the first run of 100 million and 24 s beside the second. Both times the
mirror ran at a little over half the speed of that replay, so **the target is missed against idle members on loopback**, and met against a
site at 300 requests/s, whose throttle allows 700,000 entries/s. The mirror costs 2.8 µs an entry against the replay's 1.5: the index
needs a hash of each request key, frames cannot be decoded into reused memory, and the files are hashed and written.

## The report

A day is 26 million entries, and verifying them costs 1.5 µs each. Parsing them would add 1.9 µs and miss the target. An index by
resource was rejected, because a source could leave matches out of it. The scan instead copies and parses only the entries that
contain the longest literal of each pattern, and those that others may cite. The report then costs what a replay costs.

A request can stay open for 7 days and its approval for 30, so strict log order would hold weeks of rows behind one. Rows keep
their order up to a backlog of 262,144, and settled ones then pass the open ones.

## Parquet

A part is a fixed range of indexes, so an entry has one possible file name. Resuming, following and repairing are then all
"write the part again and rename it", and parts need no coordination. One writer with concurrent row groups was not tried: it would need
a cursor within a file, and `--follow` would leave many small files. IDs and JSON are plain strings, for readers without those logical types.

| 4 million entries, cumulative | µs an entry | Where it went |
|---|---|---|
| First version | 8.5 | 2.0 for contexts as JSON through a map, 1.9 parsing, 1.7 the library, 1.5 verification |
| JSON straight from the encoding; one reused entry; the faster Snappy encoder | 4.6 | Parsing 1.2; compression from 0.52 to 0.22, for files 9% larger |
| No parsing of settled actions: `PeekAction`, and a cache of encoded decisions | 3.4 | The reused entry was removed again |

I had guessed that the Parquet library would dominate. It was a fifth of the first version. At 305,000 and 295,000 entries/s a core the
export is level with its target, not clear of it. Verification is now the largest part.

## All measurements of the second release

`scripts/measure-mirror` on generated logs of 300 requests/s. The auditor has 8 cores of a 32-core AMD EPYC virtual machine, and
reads from 4 idle members over loopback, with a warm page cache. Other work kept the load average between 40 and 60, so
the CPU time, in parentheses, is the steadier figure. The report ran three times, and the rest once.

| | 10 million entries | 100 million | 66 billion, extrapolated |
|---|---|---|---|
| `replay` from the members, which stores nothing | 3.4 s (16 s) | 24 s (152 s) | 4.4 hours |
| First `mirror` | 7.8 s (27 s) | 44 s (279 s) | 8 hours, or 26 from a site at 300 requests/s |
| Its size; its peak memory | 1.5 GB; 580 MiB | 15 GB; 560 MiB | 10 TB; the same |
| Next `mirror`, which hashes every file | 2.0 s (2.9 s) | 2.5 s (13 s) | The time to read 10 TB |
| `report` of one resource and one day | 2.2–2.5 s (13–14 s), over 9 million entries | 7.8–9.9 s (40–43 s), over 26 million | The same, since a day does not grow |
| `principals --at` | 1.1 s (4.5 s) | 1.7 s (4.9 s) | The same |
| `prove` | 0.3 s | 0.3 s | The same |
| Parquet export | 5.9 s (33 s) | 55 s (339 s) | 10 hours |
| Its entries a second a core | 305,000 | 295,000 | |
| Its size; its peak memory | 0.64 GB; 730 MiB | 6.2 GB; 800 MiB | 4 TB; the same |
| DuckDB counts the rows of one resource | 0.1 s | 0.4 s | |

The mirror copies up to 2.3 million entries a second on these cores. That is three times what a site serves at 300 requests/s,
and 55% of what idle members serve over loopback. With 31 members, each frame's QC has 21 signatures in place of 3, which
adds an estimated 0.4 µs to the mirror's 2.8 µs of CPU an entry. At 66 billion entries every command also lists 64,000 files and reads a
`mirror.json` of about 12 MB, which was not measured.
