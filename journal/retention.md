# Deleting entries after a retention

**Problem.** Every missing segment was a gap, so nobody could delete anything: a lifecycle rule on the bucket, or `rm` on a disk, started an endless repair and failed every audit.
Deletion is also the one operation that cannot be undone, and it gives a faulty member an excuse for hiding entries.

**Decision.** The state machine certifies only a time up to which entries have expired. Each member derives its start from that time and from snapshots that it keeps beside the log.
[The manual](../docs/retention.md) has the rules.

| Choice | Reason |
|---|---|
| The state holds a time, and no index. | It knows neither heights nor segments, and a list of snapshots in it would omit every log from before rules version 5. |
| The notice and the cutoff advance by at most an hour a block. | The log's time follows the wall clocks across a restart of all members. With plain log time, one wrong date would have ended the notice and deleted everything within 20 s. A check against the member's own clock does not help, because that is the clock that is wrong. |
| The notice is a constant. | A threshold that could shorten it would make it no protection against that threshold. |
| One administrator places a hold. | It only keeps entries, as a suspension only withdraws rights. Its release needs the threshold and a notice. |
| A member deletes by its newest kept snapshot, not by its live state. | That snapshot is then an auditor's proof, in a member's log and in a copy of the archive alike. A new kind of entry would have needed a pointer to it in each of those, and a change in every verifier. |
| The expiry steps once a day, and each step causes a snapshot. | An idle council takes none otherwise, and would never delete. |
| Members need not keep the same snapshots. | Any certified snapshot can be checked against the log. A member adopts a peer's later base, so their starts converge, and the archive's objects go only after the time that takes. |
| The store has two steps: the minimum index, and then the files. | A new member must stop its backfill before it has the first segment, which it needs to verify the edge. |

**The upper Merkle nodes are not kept.** The plan was to keep about 65 MB of them. But a proof of a retained entry needs only the frontier in its frame, and a consistency proof from a deleted
size needs nodes of every level, so upper nodes serve neither. What is needed is the left part of the one tile at each level that contains the start, since tlog-tiles readers fetch whole tiles.
That *edge* has at most 1,275 hashes at 66 billion entries, and the first retained header authenticates it, so a new member takes it from any peer.

**Considered and not built.** Canonical snapshots, the first of each interval, would give all members one start at once. A member that joins cannot check that a snapshot is the first without
scanning the interval, so the adoption of a later base was needed anyway. One snapshot a segment would halve the lag of a deletion, and take 5% of the disk once the state holds recent approvals.

**What the design nearly missed.**

- The snapshot from which a member restarts can be older than the base, after a long catch-up. It is saved before each deletion.
- With the genesis gone, a council whose members all lose `data/snapshot` could never start again. A member now falls back on its kept snapshots.
- During a hold the newest snapshot calls more entries expired than the members have deleted. A new member that took that base would skip held entries, or keep a gap for ever. In a pause the base is the first kept snapshot.
- A Parquet part that grows is written again from its start, which would have dropped exported rows. The export now stops instead.
- A mirror that loses its first segment must not pass for one that starts later, so only a mirror's own record gives its start.

**Tests.** `TestCrashAtEveryStepOfADeletionKeepsTheRetainedLog` and `TestLedgerRestartsAfterACrashAtEveryStepOfADeletion` crash after every disk operation.
`TestSourceCannotHideRetainedEntriesBehindItsStart` has a member that really deletes too much. `TestMembersDeleteAndANewOneJoins` runs four members and an S3 server.

## A review by a second model

It ran four member processes with real segments, redemptions and an S3 server. `strace` killed three of them, one each before the rename of `log-start`, the removal of a segment and the removal of a snapshot.
All finished the deletion after a restart, the archive's objects went 15 minutes later, and a member with an empty disk then served a replay of the retained log. No retained entry was lost. It found or confirmed these defects:

| Defect | Fix |
|---|---|
| A member that started alone, with a state from before a legal hold, deleted the held entries within 20 s. A member that was cut off would have deleted their objects too. | A member deletes only while its tip is recent and its membership confirmed (`TestMemberThatMissedALegalHoldDeletesNothing`). |
| An audit whose entries were deleted under it waited for its timeout. With `--source` on a running member's log, it reported damage. | It ends once f + 1 members, or its only source, report the deletion. That needs no proof, since exit code 4 claims nothing. |
| One busy answer made an audit ignore a member's start for good. | The check is repeated if f + 1 members make the claim, or with `--member`. One faulty member therefore still delays nothing. |
| A deletion during a pass of the archiver counted as a failed task. | The pass ignores a segment before the start. |
| The scan for approvers retried a deleted entry for ever. | It ends at the minimum index. |
