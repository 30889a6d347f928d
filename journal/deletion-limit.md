# One limit that every deletion checks

## Problem

The fifth release decided once for each pass whether it could delete, and then deleted up to an expiry time that never falls. A model that tested it lost 992,986 entries
to a [raised retention](bugs/storage/raised-retention-still-deletes.md), and the last copy of a segment [20 s after a hold](bugs/storage/hold-does-not-stop-deletion.md).

## Options

| Option | Result |
|---|---|
| Let the expiry time fall when the retention rises | It needs a rules version, so councils on version 5 stay exposed. An auditor also needs the highest expiry that there ever was, to accept the start of a log that was cut then. |
| Pass a test of the holds to each deleting function | It stops a running deletion, but knows no time, so it does not cover a raised retention. |
| **A limit in block time, derived from the state, which the store tests before each removal** | Chosen. It changes no state, and the archiver asks the same store. |

The limit is 0 under a hold, in a notice, without a retention, and on a member that is not current. Otherwise it is the lower of the expiry time and the cutoff of the retention in force.
That cutoff moves with each block, so it is rounded down to a day: members that delete a few seconds apart then choose the same base.

## What removes log data

| Removal | Check |
|---|---|
| A segment, or the index of an evicted one | The limit, after the wait for `restoreMutex` |
| A kept snapshot, a partial segment, the leftovers of a crash | The limit |
| An object in the archive | The limit, with the object's own time. A snapshot takes the time of the next one, since it serves the segments up to that. |
| An eviction | None. It moves a segment to a verified object, and its holders keep theirs. |
| A search index | None. It is derived from its segment. |

## What the limit alone did not solve

- **The start moved before the files went.** A hold during a first deletion of seven years would have kept the files, and hidden them from every audit, which begins at the start.
  The start now moves by 16 segments at a time. If the limit falls, the minimum index falls back to the start, so that the kept segments are repaired again.
- **A new member did not know where the log starts.** After a raise, the first snapshot may be far later than the limit for years. Taking one's own first snapshot let
  [one peer choose](bugs/storage/start-under-a-hold.md). With 2f + 1 answers, the (f + 1)-th lowest claim is one that an honest peer has reached, and from which an honest peer has the log.
  At first every peer answered with its minimum index. Over f members that joined together then kept each other at 0, so a peer with a gap now gives no answer.
- **One check before a request was not enough.** The S3 client repeats a stalled DELETE after 30 s, and a model that tested the fix lost a last copy that way, 29 s after the hold.
  A pending request is now cancelled within 10 ms of a refusal (`TestHoldCancelsAStalledDeletionBeforeItIsRepeated`).
- **An old disk may have evicted what the peers deleted.** Its lost objects count as damage, so it adopts the peers' minimum index for a damaged segment too, but does not move its start.

## What remains

A request that a member has sent cannot be recalled, so it can delete one more object after a hold. A cut-off member [deletes no more than that](bugs/storage/cut-off-member-deletes-after-a-hold.md).
