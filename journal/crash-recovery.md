# Crash recovery

**Problem.** Killing all members during a key rotation halted the council in 8 of 10 runs, with intact disks. A member wrote
`data/council.json` when it committed the change, and synced the log afterwards. After a crash between the two it refused to run
the retired membership, and waited for a peer whose log held the block. The block was only in WALs, which catch-up does not serve.
The simulator missed it because it has its own start-up code.

## The order is not enough

Syncing the log first closes that window. But a member also learns changes from peers and from the operator's `council.json`,
and the released code has already left such directories. So "knows a change, lacks its block" must be a state that recovers.

| Option | Result |
|---|---|
| Run consensus under the retired membership until it commits the seal | Rejected: leaked keys could then certify a fork |
| Serve WAL blocks to peers | Rejected: a second kind of source in the catch-up protocol |
| Each member appends the blocks of its own WAL that parent hashes link to the known change | Chosen. The change carries the commit QC. |

One case remained: the only member that knows the change lacks the block, and those that have the block lack a quorum. They
now learn the change by discovery and hand it to their replica. That takes 5 to 7 s in the test, against 0.7 s for the others.

The change is published in memory at the commit, and stored by the next sync. Publishing it only after the sync would let a
member serve certificates of the new membership without the transition that verifies them.

A limit that was [later removed](bugs/storage/wal-lacks-unvoted-blocks.md): a member's WAL lacks the blocks that it committed without voting. Recovery needs one member without such a hole
since its last log sync, 500 ms at most. I found this when a test deleted the whole log and a member that had started late could
show nothing. `member inspect` reports such a hole as `missing_height`.

## What `member inspect` shows

My first plan was to follow the WAL's commit QC. That QC is written with the next batch, so the last certificate before a crash
is usually on no disk. What a quorum does hold is its lock. `inspect` and `successor` therefore go up to the lock, as a view change
would, and keep those blocks out of the log. A locked block that was never certified is valid, and its outcome was unknown to its client.

## The crash-point test

| Option | Result |
|---|---|
| One run that copies the disks at every operation | Rejected: the member signs on afterwards, so a copy is a rollback and not a crash |
| `testing/synctest`, for fake time | Not tried: it does not advance while a goroutine waits for a mutex or a socket |
| A new council of four in-process members for each point | Chosen: about 140 points, twice each, in 20 s on a shared 32-core machine and 95 s on 2 cores |

A point is an operation, a file and a count, since the periodic sync moves plain counts. The first version reached 89% of the
points: with all members armed, another one often crashed first. A missed point is now repeated with only the victim armed. 97% were
reached, and 89% on 2 cores; the others are WAL writes and periodic syncs that did not recur, and those trials crash at the end.

It found no further fault. With the WAL recovery the old order no longer halts the council, so the test also checks the order on the
crashed disks. To see it fail, write `council.json` before `Store.Sync` in `Ledger.Sync`, and call `Follow` instead of `Adopt` in
`followTransition`: `go test ./test/crash -run CrashPoints/rotation` then reported 57 disks with a change before its block.

## Empty blocks after a snapshot

Replay started at the block that holds the first index of the deduplication window. With an empty window that is the next
entry, so the empty blocks before it were skipped. A block prunes at most 65,536 expired rows of a table, so they can matter.

My first test used 70,000 quota rows and passed without the fix: that table is capped at exactly 65,536 rows. Only the table of
redemptions is larger, so a divergence needs more than 65,536 used approvals that expire at once. With the bound set to 1 and
two rows, the restarted member failed at the next digest. The test keeps that history, and asserts the first replayed height.

## Log syncs that finish out of order

Three of 93,750 seeds (1013364, 1026959 and 1047198) ended in a stall. A member that caught up over two seals started a log sync for each, on separate goroutines. The
earlier one finished last and lowered the stored epoch, so the member signed nothing until the next seal or a restart. The stored epoch now only rises. The seeds in CI are too few to meet this.

## The order of writes

| This is durable | Before | Because |
|---|---|---|
| A block, in the WAL | The vote for it is sent | A certificate then implies a quorum of copies |
| The log up to a seal | The member signs in the next epoch | The WAL holds votes of one epoch |
| The log up to a membership change | `data/council.json` holds a change that the member committed | Start-up refuses to run a retired membership |
| The digest entry, and the membership changes | `data/snapshot` is replaced | The snapshot is verified against them |
