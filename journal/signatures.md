# QC signatures and batch verification

**Problem.** Signature checks are 35% of member CPU time at 2,000/s and about half at capacity.

## Ed25519 lists against a BLS multisignature

`experiments/bls.patch` runs the members and the client on BLS12-381 votes with blst. A relay adds up a quorum of 48-byte votes and verifies the sum once,
and a QC is a signer bitmap and that sum. Public keys, hashes to the curve and decompressed votes are cached.

Both builds are of commit 3755c29, with 31 members on one 32-core AMD EPYC machine. Each cell has three alternating runs of `bulwark-lab run --duration 5s`,
with `--wan examples/national-wan.json` where it says WAN. Other jobs were running at low priority, and used 1 to 24 cores before a run. No request failed and no view changed.

| Load | Build | p50 ms | p99 ms | Member cores | Client cores | MB/s between sites |
|---|---|---|---|---|---|---|
| WAN, 2,000/s | Ed25519 | 61.0, 60.0, 58.1 | 86, 86, 83 | 19.6, 20.9, 21.0 | 1.2, 1.4, 1.3 | 8.7, 8.7, 8.7 |
| | BLS | 91.5, 95.1, 96.5 | 143, 147, 146 | 22.1, 22.6, 23.1 | 1.3, 1.3, 1.3 | 7.6, 7.5, 7.9 |
| No WAN, 2,000/s | Ed25519 | 24.8, 27.6, 26.6 | 36, 73, 91 | 12.1, 12.1, 12.4 | 1.2, 1.2, 1.2 | 21.8, 21.9, 21.8 |
| | BLS | 32.5, 46.3, 32.9 | 46, 125, 47 | 17.3, 16.5, 17.4 | 1.3, 1.2, 1.3 | 18.5, 18.5, 18.5 |
| WAN, `--rate 20` (95 requests) | Ed25519 | 46.3, 46.2, 45.9 | 72, 74, 73 | 7.4, 7.2, 6.7 | 0.1, 0.1, 0.1 | 3.6, 3.8, 3.7 |
| | BLS | 55.2, 56.6, 54.3 | 85, 82, 83 | 9.5, 9.3, 8.8 | 0.1, 0.1, 0.1 | 2.8, 2.8, 2.8 |

One more run of each on the WAN at 2,000/s, with `--profile` and with the certificate sizes printed, and `go -C experiments test -cpu 1 -bench . ./bls` at `0ca65fc` (median of three):

| | Ed25519 | BLS |
|---|---|---|
| Certificate bytes: smallest, median, largest | 1,987, 2,225, 2,419 | 659, 936, 1,122 |
| Signature bytes in a QC of 21 | 1,344 | 48 |
| Height of the last certified block | 493 | 351 |
| Members' CPU seconds verifying relayed QCs | 16.1 | 28.0 |
| ... forming QCs | 4.0 | 8.2 |
| ... verifying the leader's vote in proposals | 1.6 | 17.0 |
| ... signing | 1.0 | 5.0 |
| Sign a vote | 31 µs | 129 µs, and 85 µs to hash |
| Aggregate 21 votes | none | 23 µs, and 19 µs to decompress each |
| Verify a QC | 451 µs | 1,455 µs |

- **Latency.** BLS adds 9 ms at the median at light load. At 2,000/s on the WAN it adds 34 ms, but there the machine is close to saturation, so part of that
  is contention that separate machines would not have. Without a WAN, p99 varies too much between runs to rank the two.
- **Member CPU.** A block costs 3.6 times as much in vote cryptography. The totals differ less, because the block interval follows the commit latency and BLS makes fewer blocks.
- **Client CPU.** No difference shows, since the load generator verifies a block's QC once for all of its requests. A client that verifies one certificate pays 3.2 times as much.
- **Bytes.** A certificate is 58% smaller. Traffic between sites is 12 to 24% lower, partly from the fewer blocks.

The estimate from microbenchmarks alone, 4 ms more for a request, was too low. It left out the third pairing check of each block: the leader's prepare vote is also its
signature on the proposal. A second, Ed25519 signature on proposals would avoid that check. To bound the gain, a scratch build skipped it altogether: on the WAN at 2,000/s,
three consecutive runs had p50 76, 80, 74 ms and p99 105, 111, 105 ms, still behind Ed25519.

**Decision: Ed25519.** BLS wins only on bytes. It also needs cgo, its aggregates yield no evidence of equivocation, and a bad vote is found only by verifying votes one at a time.

## One term per key in a batch

A few principals send most requests. In the batch equation, the terms of one key can be added up before the multiplication, which the library does not do.
`experiments/merged-keys.patch` at `27bbcc9` does it for batches of 96 or more, on the library's group operations.

| Load, 31 members | Library | Merged keys |
|---|---|---|
| 14,000/s, one run on a busy machine | 24.0 cores | 21.2 cores |
| 20,000/s for 6 s, CPU seconds until drained, three alternating runs | 224, 213, 229 | 216, 198, 187 |

It saves about a tenth, and still does not reach 20,000/s on this machine. It is a second implementation of the rule that decides which
signatures are valid, on which all members must agree for every input. **Decision: the library's batch**, which was [later reversed](cpu-per-request.md#decisions).
