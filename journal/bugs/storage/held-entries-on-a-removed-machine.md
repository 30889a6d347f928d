# Held entries that only one member or the archive had were copied to no member

**Found by** a model that tested the deletion under a hold.

**Symptom.** One member was down while the others deleted, and kept 1,028,428 entries under a later hold. They would have left with its disk. Objects that a hold had kept in the archive did not return either.

**Cause.** A member's start never moved back, and a new member took the start of the majority.

**Fix.** The missing and damaged ranges before the minimum index that the deletion limit covers are *held gaps*. A member asks the archive, every member and every retiring machine for them, also before it states
the verification of a membership. A parent hash or a [search root](lost-segment-blocks-backfill.md) authenticates each segment, and the start then moves back over it.

| Option | Verdict |
|---|---|
| Take the lowest start that any peer claims, and backfill as usual | One faulty peer would give every member a gap for good, which blocks the verification of a membership. |
| **Ranges that are no gap, and that each source is asked for once a pass** | Chosen. A false offer costs one timeout, and the minimum index falls only after the segments are stored. |
| Move the start without the Merkle nodes of its tiles | A later deletion needs those of the upper levels, and would never find them. Such a segment stays before the start. |

The verification does not wait for a retiring machine that is down, since a dead one would block every later change. The first fix therefore never asked it. The search for held segments now asks every machine of every
earlier membership, which costs one dial each in 10 minutes while a member lacks such segments: `TestMemberFetchesHeldEntriesFromAMachineThatWasDownDuringTheVerification`.
An object of the archive before a hole needs [its summary](held-object-before-a-hole.md).
[Audits](../audit/audits-skip-held-segments.md) read the segments that stay before the start.

With four member processes and 4.6 million entries, three members fetched a deleted segment back from the fourth, one of them across a `kill -9`, and then served a proof and a full replay from the genesis without it.

**Tests.** `TestMemberFetchesHeldEntriesThatOnlyOnePeerHas` and the others in `internal/ledger/statesync/held_test.go`. With running members: `TestHeldSegmentsOfOneMemberReturnToAll`,
`TestHeldObjectsOfTheArchiveReturnToTheMembers` and `TestVerificationOfAMembershipFetchesTheHeldSegmentsFirst`.
