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

**Measured.** With a snapshot for every four segments the worst start took 18 s of one core. With one for every two it takes [11.7 s](../docs/audit.md#measurements), against a target of 10 s, and the snapshots take 2.8% of the log
when approvals are redeemed. One for every segment would double that share, on every member's disk. Of the start, 37% verifies frames, 26% computes the digests of the states in between, and 25% applies entries.
A size hint for the encoding of a snapshot cut its share from 20% to 14%, which was within the noise of the total. Skipping those digests would probably shorten the 26 s of a quiet council, but `--from` would then check less.

On 32 idle cores the start takes 8.2 s, and 32 shards of 9 million entries reach 0.37 of linear. A core beside 31 others runs at 0.71 of its own speed, so longer shards would probably miss 0.8 on that machine too.
