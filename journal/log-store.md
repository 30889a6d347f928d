# The log store's format

## Problem

At 300 requests/s a block holds about 3 entries. A header is 194 bytes and a QC about 1,400, so storing both for each
block would cost 500 bytes an entry against a budget of 200. The log reaches 66 billion entries, yet start-up time and
memory must not grow, and the same bytes should serve catch-up, repair, replay and an archive.

Unless a line says otherwise, figures are from one AMD EPYC core (2.6 GHz, SHA-NI, AVX-512), one run each, with the lab's
default load (319 bytes an entry before compression, with its columns). Other work ran on the machine's other cores.

## Decisions

**Frames hold two headers and one QC.** The other headers are recomputed from proposer, time and entry count. With the
frontier, that is about 2.5 KB for 1,024 entries. The first plan kept only the tip's QC and the seals, which would have
made segments byte-identical on every member. It was dropped before it was built, for two reasons. A member that catches
up could then believe nothing until it reached the tip, so a kill would lose all progress. And one flipped bit in the tail
file would have moved the tip back to the last seal, possibly years.

**A boundary comes before the block that crosses a multiple of the weight, not after it.** Then the first frame of a
segment proves by itself that it is one: it has the parent header and the first block. With "after", or with "every 1,024
frames", a Byzantine peer could start an empty member at a false boundary, and its files would never again match anyone
else's. It also keeps the open frame non-empty, so the tail file always holds the tip. Blocks count 1/16 in the weight so
that an idle council's frames stay bounded.

**A snapshot start begins at a segment boundary.** That costs up to a million extra entries (157 MB). In return a store
only ever lacks whole segments, and backfill and repair are one function. Repair fetches single frames, so two members
that have different damage in one segment repair each other.

**The file names are the catalog.** A manifest would be a second thing to keep consistent across crashes, hard links and
archives. Names first began with the start height. S3 cannot list backwards, so finding a segment needed the whole
listing; with the end first it is one request with `start-after`.

**The index is paged and never cached.** A proof at 66 billion entries touches up to 16 other segments. Loading each one's
tile hashes (128 KB) and rehashing them would have taken most of the 10 ms, by estimate. Storing every node from level 8
up costs 0.25 bytes an entry and makes each one a 4 KiB read.

**The tail is rewritten whole.** An append-only tail journal would write less, but needs a second record format and a
second torn-write rule. The rewrite averages 75 KB for each sync.

**The active segment has no stored index.** Open rebuilds it, which also verifies the segment. With a nearly full segment
(145 MB) that took 0.86 to 1.00 s, and 0.23 to 0.39 s once frames were parsed 32 at a time (six alternating runs each,
32 cores with a load average near 60). The cost is proportional to the segment's bytes, so a log of only 16 KiB requests
would start far more slowly. A sidecar index is the fix if that load ever matters.

## Compression: Snappy, not zstd

The first version used zstd at its default level, and the benchmark showed 5 µs an entry: a sixth of a
member's whole cost for a request, and 32 s of a 30 s budget for a catch-up of 6.5 million entries.

| Codec, on one frame's payload | Bytes an entry | Compress, µs an entry | Decompress |
|---|---|---|---|
| zstd better | 121 | 8.6 | 0.16 |
| zstd default | 125 | 4.2 | 0.18 |
| zstd fastest | 128 | 2.0 | 0.21 |
| S2 better | 138 | 1.1 | 0.10 |
| S2 | 142 | 0.39 | 0.11 |
| **Snappy** (the whole frame, through `Frame.Encode`) | 144 | 0.48 | 0.15 with parsing |

Turning zstd's entropy coding off did not change its size: the signatures make the literals look incompressible to it.
Snappy costs about 15% more disk and catch-up traffic than zstd default, 1.3 TB in seven years. It was chosen over S2
because every language can read it. The alternative, zstd plus a path that stores a peer's compressed bytes as they are,
would have fixed catch-up only, with a second way to append. A frame has a version byte, so sealed segments could be
recompressed later.

## Hashing 16 messages at once

Replay must check the header chain, and each header needs a Merkle root: about 12 node hashes at this log size, for
every block. `crypto/sha256` is bound by the latency of the SHA instructions, and was 70 to 90% of verification.
The roots of different blocks are independent, so a version of `merkle.Extension` computes them level by level in AVX-512 lanes.

Parse and verify, million entries/s; the last two columns are three alternating runs at a load average of 65
(`go test -bench Frame -cpu 1 ./internal/ledger/logstore`):

| Entries a block | Check | zstd, scalar | Snappy, scalar | Snappy, AVX-512 |
|---|---|---|---|---|
| 1 | entries and chain | 0.21 | 0.23, 0.27, 0.28 | 0.68, 0.69, 0.69 |
| 3 | entries and chain | 0.46 | 0.47, 0.58, 0.59 | 1.04, 1.40, 1.42 |
| 20 | entries and chain | 0.94 | 0.96, 1.13, 1.20 | 2.20, 2.40, 2.42 |
| 3 | entries only | 0.95 | 1.07, 1.23, 1.35 | 2.15, 2.78, 2.83 |

The guess before measuring was 0.1 µs a node hash with SHA-NI, and that skipping the chain would reach a million a second
with room to spare. Both were wrong: a node takes about 0.2 µs. With one entry a block the target is still missed, because
the header hashes form a chain and cannot share lanes. 

**Decision: the scalar version ships.** The lanes were the default for half an hour, and matched `crypto/sha256` for every
message length. But they are 168 lines of our own SHA-256 assembly in the one program whose job is to be trusted by a regulator,
they help only on some processors, and replay already scales with cores. So the target of a million entries/s a core is met
from about 20 entries a block, and missed at 3. The assembly is kept in `experiments/avx512-sha256.patch`.

## Padding for crypto/sha256

A compression takes 43 ns in a long message, but `Sum256` of a 65-byte node, which has two, took 157 to 183 ns.

| One node hash, Zen 5 | ns |
|---|---|
| `sha256.Sum256` | 157, 183 |
| Padded by the caller, one `Write`, the hash read from `AppendBinary` | 107, 108 |
| The same in batches of 8, one loop for each step | 81, 97 |
| `minio/sha256-simd` v1.0.1, its AVX-512 server with 16 goroutines on one core | 285,000 |

That library passes each write through channels and is meant for long streams. The batches ship. They depend on the
layout of the marshaled state, which a test compares with `Sum256` for every length up to 1,060 bytes.

## Scrubbing the archive

An object was verified once, before eviction. The local scrub's pace, 8 MiB/s without pause, would have had 31 members
download 21 TB a day from a paid service, so the archive has a period instead. Repair needed no new path: an evicted
segment with a bad object is marked damaged, the usual repair brings it back to the disk, and the next eviction finds
the bad object and replaces it. One addition: a repair first asks its source for the frame known to be bad. Otherwise, when
every peer shares the damaged archive, each attempt would download half a segment before failing.

## What the tests found

- `Restore` stored each seal as soon as its QC verified. A test with a validly signed fork, which retired keys could
  make, showed that the segment was refused but its seals stayed. They are now stored after the segment is authenticated.
- The first generated history halted its council. Its last QC held votes that the new WALs lacked, so 21 members correctly
  concluded that their disks had been rolled back. Installing a history now seals the epoch.
- A history is tied to the state's snapshot encoding, because the digests are log entries. One added field made a
  100-million-entry history unusable. Any change to that encoding is a change of protocol.

## Not done

- An object whose index footer is damaged is lost if every member has evicted it, although its frames are intact.
- Damage in the active segment at start-up discarded the intact frames after it, until [a later fix](bugs/storage/transient-read-error-truncates-log.md).
- A lookup of a request that is still pending reads the key index of every segment since, up to the 7-day review limit.

## At 100 million entries

[A later section](#the-figures-of-the-second-releases-manual) has the table. A first series, at load averages of up to 87 on 32 cores, had two p99 values of 10.4 and
10.5 ms. A profile of the member put 56% of its CPU time in loading frames: 23% hashing, 12% decompression, 8% the read, and 7%
request fingerprints that a read never uses, which are now skipped. A proof also loads the next frame when its tile ends
there. Five pairs on a quiet machine then had every p99 between 4.4 and 6.0 ms. The old code was not run there, so
the gains of the quiet machine, the batches and the fingerprints are not separated. Before the parallel parse, one run started in 1.49 s.

## All measurements of the first release

The machines are 32-core AMD EPYC virtual machines with SHA-NI, a virtual disk and Go 1.26.

### Disk use

| Log | Bytes an entry, with headers, QCs and indexes |
|---|---|
| 31 members, `bulwark-lab run --rate 300 --duration 60s`; 4.9 entries a block | 151.8 |
| Generated, 100,755,623 entries at 300/s; 3.2 entries a block | 152.3 |

An entry of the default load has about 320 bytes before compression. 64 of the stored bytes are the requester's
signature, and 6 are its index record.

### One member, at 10 and 100 million entries

One member of a running, idle council of 31 is killed and restarted, and a client then reads 2,000 random entries from it
by index and by ID. The page cache of the log is dropped before each step, and the active segment is nearly full, which
is the worst case for start-up. Latencies include TLS and the client's verification. The table has the medians and ranges of five alternating runs, on an otherwise idle Zen 3 machine.

| | 10.25 million entries | 100.76 million entries |
|---|---|---|
| From process start to voting, s | 0.60 (0.54 to 0.70) | 0.61 (0.57 to 0.68) |
| Peak resident memory, MiB | 113 (113 to 114) | 113 (112 to 118) |
| Proof, p50, ms | 2.0 (1.9 to 2.0) | 2.3 (2.1 to 2.5) |
| Proof, p99, ms | 4.5 (4.4 to 4.7) | 5.5 (5.0 to 5.6) |
| Lookup by ID, p50, ms | 2.2 (2.1 to 2.4) | 2.5 (2.2 to 2.7) |
| Lookup by ID, p99, ms | 4.6 (4.4 to 4.8) | 5.7 (5.0 to 6.0) |

Start-up and memory do not grow. The p99 is 1 ms higher in the longer log, where a proof reads from more segments, one
more at most for each doubling, and fewer of the 2,000 reads find their pages cached.

```sh
bulwark-lab history --dir big --entries 100750000
BULWARK_HISTORY=$PWD/big go test -run '^$' -bench Member -benchtime 1x ./internal/lab/history
```

Start-up reads the active segment, so it takes longer when requests are much larger than those of the default load.

### The store alone

From `go test -run '^$' -bench . ./internal/ledger/logstore`, with `-cpu 1` for the frames, on a busy Zen 5 machine:

| Operation | Result |
|---|---|
| Open a store of 63,000 segment files, with 4 entries in each | 136 ms |
| A proof and a lookup in that store, warm page cache | 0.24 ms |
| A proof of a recent entry, in a log of 20,000 | 1.3 µs |
| Decompress a frame and verify its entries and header chain, at 3 entries a block | 0.88 million entries/s |

`TestProofsAndLookupsAt66BillionEntries` checks the arithmetic of proofs, tiles and lookups on a log of that size, whose
segments are computed on demand.

## Is the padding worth keeping

It is hand-written code beside a standard library, so it had to save at least 5% of a replay. At `f173b72`, a build with `batch.go` replaced by
calls of `HashLeaf` and `HashChildren` alternated seven times with the product, on a busy machine. Each run was
`GOMAXPROCS=1 bulwark audit replay --source` of a mirror of 600,000 generated entries. The figures are user plus system seconds.

| Log written at | Batches: least, median | Plain: least, median | Saved: least, median |
|---|---|---|---|
| 300 requests/s | 1.21, 1.33 | 1.50, 1.66 | 19%, 20% |
| 2,000 requests/s | 1.02, 1.49 | 1.27, 1.56 | 20%, 4% |

The batches won 13 of the 14 pairs, and stay. The virtual machine has no instruction counter, and its CPU times vary by half with the
other load, so the least times are the better estimate.

## The figures of the second release's manual

An entry of the default load has about 320 bytes, and takes 152 on disk with headers, QCs and indexes. Its signature takes 64 of those.

One member of an idle council of 31 was restarted on a log of 100.76 million entries, and a client then read and verified 2,000 random entries.
The page cache was dropped before each step, and the active segment was nearly full, which is the slowest start. These are medians and ranges of five
runs on a virtual machine with 32 AMD EPYC Zen 3 cores:

| Measure | Result |
|---|---|
| From process start to voting | 0.61 s (0.57 to 0.68) |
| Peak resident memory | 113 MiB (112 to 118) |
| Proof by index: p50, p99 | 2.3 ms (2.1 to 2.5), 5.5 ms (5.0 to 5.6) |
| Lookup by ID: p50, p99 | 2.5 ms (2.2 to 2.7), 5.7 ms (5.0 to 6.0) |

With a tenth of the entries, start-up and memory are the same, and the p99 is 1 ms lower. Larger requests slow the start, which reads the
active segment. The [journal](log-store.md#all-measurements-of-the-first-release) has that run and the benchmarks of the store alone.

```sh
bulwark-lab history --dir big --entries 100750000
BULWARK_HISTORY=$PWD/big go test -run '^$' -bench Member -benchtime 1x ./internal/lab/history
```

`history` generates a valid log of the default load, with the block sizes of `--rate`. It takes about 50 µs of CPU an entry, and
up to 157 MB for each member beside the shared segments. `--behind IDS --lag N` leaves members behind, and `--reset` installs the log again.
