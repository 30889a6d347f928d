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

The tables are in [docs/audit.md](../docs/audit.md#measurements).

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

### Not done

- `--full --from N` rebuilds the state from genesis. Members keep only their latest snapshot, so a machine that takes the
  last year of seven still reads the first six, without signatures or policy.
- A search by principal scans its whole time range. An index would be fast, but a member could leave matches out of it.

## The auditors' cost, measured four times

| Commit and host | No auditors, median p99 | Control council | This council |
|---|---|---|---|
| Before the replay speed-up, quiet | 31.8 ms | 33.2 | 33.7 (+6%) |
| `1db08f7`, host withheld 1,768 core-seconds | 52.1 | 176.0 | 144.7 |
| `1db08f7`, otherwise idle virtual machine | 41.8 | 56.7 | 49.8 (+19%) |
| The same, 10 minutes later | 60.0 | 152.8 | 144.4 |

In the last three the control, which never touches the measured council, did more harm than the auditors. So they mostly measure the host. I did not find out whether the faster
replay, which moves more data in the same time, has a share in it. Auditors on another machine would settle it.
