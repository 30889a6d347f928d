# Each segment has f + 1 holders

**Problem.** Found by reading [the manual](../docs/storage.md#archive). If every member had a retention and they shared a bucket, that bucket held the only copy of each evicted segment.
The threat model lets an attacker own the archive, and a lifecycle rule has the same effect. The manual only advised against that configuration.

**Decision.** Each segment is assigned to f + 1 members, which never evict it. One of them is honest, so the archive is only a cache for the other members.

| Choice | Reason |
|---|---|
| The score is a SHA-256 of the member's ID and the segment's first height. | Keys and addresses are left out, so a rotation or a replaced machine moves nothing. An attacker gains nothing by choosing IDs, since any f + 1 members will do. |
| Members are ranked within their site, and the sites take turns. | With 31 members on 5 sites, every site has 2 or 3 holders. A plain ranking would sometimes put 7 of the 11 on one site. |
| A former holder keeps a segment until a later membership is verified. | Otherwise it could delete the last honest copy while the new holder still relies on the archive. |
| `Evict` asks again under the lock that changes the segment's state. | The download before an eviction takes seconds, and a membership change in that time could follow the member's own verification. |
| An evicted, assigned segment is a task of the repair loop, but no gap in the status. | The archive still serves it. As damage it would page operators for days after an upgrade. The repair loop also has the peers as sources, which the archiver lacks. |
| Such a download stops at 8 GiB of free space. | After an upgrade, all members would otherwise fill disks that are sized for 90 days at about the same time, and halt the council. |

Over 63,000 segments, a member of 31 holds 32.4% to 36.7%. Removing one member of 32 moves 0.32 copies a segment, which is about what that member held.
Computing the holders of all those segments takes 0.44 s on a busy core, so the member caches the result until the membership changes.

**Other options, not built.**

| Option | Why not |
|---|---|
| Refuse a retention unless f + 1 members have none | Those members need the full 10 TB, and a member cannot check the others' claim. |
| Erasure coding across members | It needs about 1 TB a member instead of 4, but each read of an old entry and each repair then involves 11 members. |
| Evict only when all current holders have logged a statement, without remembering former holders | Two new members would wait for each other: each one's backfill waits for its evictions, and its statement for its backfill. |
| Treat a quorum of statements as enough | The holders of a segment can be f liars and one honest member that has not answered. The rule needs f + 1 statements of members without a retention, or those of all members. |

**A wrong assumption.** The repair authenticated a segment by the first frame of the next one. With the bucket gone, a holder usually lacks that next segment, and so did the member that asked.
The repair now uses the hash of the last header in its own index, as a read from the archive always has.

**Verification.** `Store.VerifyLocal` drops each local segment from the page cache and checks every checksum, at 32 MiB/s. It does not recompute hashes, which were verified when the file was written.
It does not stop at damage, so one pass finds everything that the retiring machines must still supply. The stored progress never passes known damage, because the list of that is not durable at once.

**Cost.** Seven years with a retention of 90 days take up to 4.2 TB a member instead of 0.76 TB. A member that is alone on its site holds every segment once there are at most f + 1 sites.

**Tests.** `TestCouncilOutlivesItsOnlyArchive` runs four members and an S3 server. The others are in `internal/ledger/assignment`, and in the files `assignment_test.go` of the log store and of catch-up.

A trial moved three of four running members to one site, with eight evicted segments. In each of three runs, the new holders fetched their segments and the former ones evicted theirs within 20 s,
and no poll found a segment on fewer than two disks. `TestSegmentsMoveToTheirNewHolders` now does that with a shorter interval of the archiver.
Its first form passed without the rule for former holders, since it could end before any pass. It now waits for the eviction of extra copies.

**A trial with random faults** ran councils of 4 to 7 processes with small segments and a real S3 server. It added, removed, replaced and rotated members, once or twice in a row, changed retentions, damaged the
segments of those that stayed, emptied the bucket, and killed one or all members within 2.5 s of each change. Two of the three councils started with evictions by the fourth release.
Each verified membership left at least f + 1 intact copies of every segment, and the final `audit replay --full` passed after the bucket was emptied.
The first two runs damaged other bytes on each disk, which the members repaired from each other, so only the third needed the retiring machines.

**Cases whose set-up this breaks.** Several scripts wait until every member with a retention has evicted the first segment, which its two holders now keep. That ended `archive_stall_blocks_reads`,
`backfill_from_evicted_peers`, `genesis_replay_after_one_refusal` and `lost_object_not_uploaded_again` with a set-up error. They must give a retention only to the other two members, 0 and 2 in those councils,
and stop the holders where no local copy may answer. `two_repairs_discard_progress` and `lost_archive_counts_as_whole_log` have the same set-up, as may other cases that wait for an eviction.
All six pass on a build that sets no assignment, which checks the changes to the repair.
`backfill_ignores_retention` fails because it allows 6 local segments, and the member keeps 8 for good. It must count only those that are later evicted, and passes then.
