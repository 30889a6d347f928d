# An unlogged witness for each redemption

Status: built, measured and not chosen. `experiments/unlogged-witness.patch` applies to `e63cb9c1`, which has the chosen design.

## The problem

A redemption that [embeds its certificate](redemption-load.md) costs each member 21 signatures and 2,470 bytes. Both designs replace the certificate with a citation.

| | A table of leaf hashes, chosen | A witness |
|---|---|---|
| The logged request has | The approval's index and entry | Its index and leaf hash |
| Besides, a submission and a block carry | Nothing | The entry, its Merkle path and the header with that root |
| The state keeps | The leaf hash of each unexpired approval in the last 2^20 entries | The hash of each header of the last 10 minutes |
| A block from the log is applied with | Its own entries | Entries that are looked up by index |

A device already has the witness: it is the certificate without the QC. A member checks the path, and then finds the header's hash in its state.

## Measurements

The first two groups are for 31 members on 32 cores of an AMD EPYC, with the two programs alternating, three runs each:

    bulwark-lab run --rate 2000 --wan examples/national-wan.json --duration 10s --redeem 0.9 --timeout 5s --retries 100
    bulwark-lab run --rate 5000 --duration 10s --redeem 0.9 --timeout 5s --retries 100

| Load | Figure | Table | Witness |
|---|---|---|---|
| 2,000/s, national WAN | Requests' p99, ms | 687, 196, 254 | 196, 205, 216 |
| | Redemptions' p99, ms | 384, 136, 204 | 148, 175, 175 |
| | Members' CPU time, s | 241, 237, 228 | 238, 243, 237 |
| | MB between sites | 207, 216, 201 | 271, 264, 254 |
| | Bytes an entry on disk | 220, 217, 219 | 178, 178, 178 |
| | Largest RSS, MiB | 168, 170, 169 | 181, 176, 169 |
| 5,000/s, no WAN | Failed requests | 4.5%, 4.4%, 7.0% | 0.7%, 8.9%, 8.6% |
| | MB between sites | 1,322, 1,328, 1,303 | 1,971, 1,866, 1,861 |
| A generated log, 4 cores | `audit replay --full`, entries a second | 85,000, 72,000, 77,000 | 82,000, 76,000, 81,000 |
| | Its largest RSS, MB | 537, 539, 498 | 613, 641, 639 |
| | Bytes an entry | 221 | 168 |
| | Snapshot, MB | 16.3 | 7.3 |

The log is from `bulwark-lab history --members 4 --entries 300000 --rate 2000 --redeem 0.9`, and has 518,497 entries. No run had a violation or a view change.
The host withheld 1 to 32 CPU seconds from a run. Both designs were short of CPU in both loads, so the waits show only that neither is faster.

## Why the table won

The witness saves a fifth of the disk and half of the snapshot. It saves no CPU time, and sends 26 to 43% more between sites, where bandwidth is the scarcest resource.
Its paths also grow with the log, which had at most 100,000 entries here. The table already meets the target of 250 bytes an entry.

The larger cost is that a logged block no longer explains itself. Applying a use needs the approval's expiry, and deciding it needs the whole entry. So a restart, a catch-up, a shard of a replay,
`--at`, and a search for a resource each need an entry from outside their range. A member that starts from a snapshot does not have it. The patch keeps the last 2^21 entries' approvals in memory, which the table
was supposed to make unnecessary, and reads the log for the rest.

## What failed

The first version checked a witness only against the state, which learns a header's hash from its child. A device that redeemed at once then waited for the next block, and held up its gateway's stream meanwhile.
With 4 members the redemptions' p99 was 47 ms, against 29 ms for requests. Letting a member also accept its own last two headers removed that difference.

I expected a path to be checked against the Merkle frontier, with no state at all. The frontier changes with every block, so the leader would have to rebuild each path, from its disk.

## Shortcuts in the patch

- A header does not commit to its block's witnesses, so a relay can spoil them and have a valid block taken for invalid. A real design must treat that like entries that do not match.
- A member that lacks a cited entry cannot apply the block, as after a snapshot start. A replay must begin at the genesis.
- The audit commands show no subject for a use. The other verifiers, the simulator and the tests are not adapted, and the format of the WAL changes without a version.
