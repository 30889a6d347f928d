# Replaying the log in shards

**Problem.** A full replay of seven years takes weeks of one core. `--from` and `--to` could split it, but only a mirror had snapshots, which it computed from the genesis.
From the members, the last part first applied all the others. Nothing checked that the parts covered the log.

**Decision.** Members keep a certified snapshot for every two segments, the same that [a deletion](retention.md) needs, and serve them to auditors. A shard restores the last one before its start.

| Choice | Reason |
|---|---|
| A shard uses only a snapshot whose digest entry is before its start. | An earlier shard then recomputes that digest. With its own, the quorum's word would be the only evidence for the state. |
| Boundaries divide the entries evenly, and are not moved to snapshots. | A log of 32 million entries has 16 snapshots, too few for 32 cores. Applying entries costs a sixth of deciding them, with redemptions. |
| Boundaries ignore the last eighth of a shard or less. | Shards start at different times on a growing log, with no coordinator. At 66 billion entries and 1,000 shards they agree for 7 hours. If they do not, `join` fails and names `--to`. |
| Each shard prints its boundary headers and the digests of its states there. | The headers prove one chain. The digests also catch a restored state that differs from a replayed one. |
| The outputs have a checksum and no signature. | The shards are the auditor's own processes, and have no key that a forger on that machine would lack. |
| A member's old snapshot counts only if no other has a recent one. | It is valid, so a faulty member could otherwise make every shard start at the genesis. |

A log of an earlier release has no kept snapshots. Each member first asks its peers, and then computes the missing ones by a replay at 16 MiB/s.

**Measured.** With a snapshot for every four segments the worst start took 18 s of one core. With one for every two it took 11.7 s, against a target of 10 s, and the snapshots take 2.8% of the log
when approvals are redeemed. One for every segment would double that share, on every member's disk. Of the start, 37% verifies frames, 26% computes the digests of the states in between, and 25% applies entries.
A size hint for the encoding of a snapshot cut its share from 20% to 14%, which was within the noise of the total. A quiet council took 26 s.

**A later shard skips those digests.** The shards before it recompute each of them, and `join` compares the states at the boundary, so nothing is checked less. The first shard and a plain `--from` still hash them.
These are three alternating runs of `--shard 990/1000` on one busy core, 2.06 million entries into the log:

| Log | Before, s | After, s |
|---|---|---|
| 300 requests/s | 9.7, 8.5, 9.2 | 7.8, 5.7, 7.3 |
| 2 requests/s | 35.2, 32.4, 34.9 | 5.0, 5.3, 6.2 |

**The share of linear.** 32 shards of a log of 9 million entries had reached 0.37. Two causes were separated, in three runs on 32 idle cores.

| | Share of linear |
|---|---|
| Shards of 160,000 entries | 0.27, 0.29, 0.29 |
| Shards of 1.7 million entries | 0.60, 0.61, 0.64 |
| `openssl speed -multi 32 ed25519`, in the same runs | 0.73, 0.65, 0.69 |

So the log had been too short for the start, and the rest is mostly the machine, whose 32 virtual cores probably share 16 physical ones. A log of 54 million entries takes a quarter of an hour to generate, so the cores repeated three shards.
The shards share nothing but the page cache, which that favours. Moving the boundaries to the snapshots was not built: it gains only where a shard is so long that its start does not matter.
