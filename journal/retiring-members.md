# A removed member retires only after the others have verified the log

**Problem.** The membership commands asked the members whether their logs were whole, and the operator then disposed of the removed disk. A member calls its log whole
until a read finds damage, which takes up to 14 days on its disk and 30 in an archive. The last intact copy of a segment could leave in that time, as
[an expected failure](bugs/membership/removal-trusts-unverified-object.md) showed. The download from removed members also ended at the next membership change, even a key rotation.

| Option | Result |
|---|---|
| Verify everything before the change | Rejected earlier: 10 TB take 3.6 days, in which a compromised member keeps its vote. |
| Challenge the members for random frames | Not built: a faulty member can fetch the answer from a peer, or delete the data afterwards. |
| Report the verification in the status alone | Rejected: a member that evicts needs a durable answer on which all agree, and an auditor gets no record. |
| Remove the vote at once, and the disk after logged statements | Chosen |

## How many statements

The first plan was a quorum. That is wrong once members evict, because only f + 1 of them then hold a segment. A quorum can lack f honest members that are merely slow,
and the remaining holder can lie. So a statement says whether its signer keeps the whole log. A membership is verified by a quorum of which f + 1 do, or else by all members.
Without a retention that is a quorum, which leaves f + 1 honest copies where one would do.

"Keeps the whole log" means that the member has no retention, and not only that it has evicted nothing yet. Otherwise three members with a young log could
verify a membership, and then evict what only a liar and a member without its history hold.

### A retention that is set after the statement

A review of this argument found that it ended with the statement. A member could state that it keeps the whole log, be restarted with a retention, and evict at once.
The membership was verified without the holders, so a segment could then be left with a liar, a new member that had not fetched it, and the bucket.
`TestRetentionEvictsNoSegmentThatOnlyAWholeLogVouchedFor` reproduced the eviction with four members.

| Option | Result |
|---|---|
| Make every eviction wait for the holders' statements | Rejected: two new members would [wait for each other](segment-holders.md). |
| List the whole logs of the verified membership in the state | Rejected: it would have to name a disk, and a member ID outlives its disk while a key does not last as long. |
| The member records its statement in `data/whole-log-sequence` before it signs | Chosen |

Such a member evicts a segment from before the change once all its holders have stated, or a later membership is verified without its statement of a whole log.
So a statement now stays due after the others have verified the membership. That costs up to f more entries for each change, and those members finish reading their logs.

The review found no gap across two changes in a row: a member that holds a segment in the last verified membership, or in any since, keeps it until a later one is verified.

## What the state stores

I expected a table of retiring members. It is not needed: they follow from the certified membership changes and one number, the sequence of the last verified membership.
A member without its state reads that as 0, and so only asks more machines. The same default makes an upgraded council verify its earlier changes once, without a hook at the switch.

A rejoin discards its member's statement, since the disk may be gone. A statement names its signer's last rejoin, or a faulty member could submit the old one again.

## Rotations and reused addresses

The log cannot tell a key rotation from a new machine at the same address, so every change starts a verification. `doctor` can tell them apart, because a machine keeps its earlier
transport keys and lists them in its status. It only warns after a rotation. A faulty machine can list a key that it lacks, and so hide that its predecessor is retiring;
the warning remains. Pruning the transport keys early turns the warning into a failure, which is the safe error.

A test of the transport showed that a replaced machine refused the one that had taken its member ID. With f + 1 holders, those two can be the only honest ones. It now serves that machine's streams.

## Guards

The check of the last copy outside the archive is deleted: no statement rests on an archive object. So are its unit tests and the script `guard_assumes_local_copy_on_earlier_release`.
The script `replacement_removes_last_local_copy` now follows a removal with retentions instead. The check that f + 1 staying members report no gap remains.
I first meant to delete it too, but a machine that is replaced at its own address cannot serve, and a known gap is cheaper to repair before the change.

## Costs and limits

- Each change makes every member read its local log at 32 MiB/s, and log one entry. A further change restarts that. Nothing is added to a request's path.
- If fewer than f + 1 members keep the whole log, one that withholds its statement delays the disposal until it is replaced. `status` names it.
- A retiring machine learns of later changes from the members' API ports, since they refuse its key on the peer port. Behind a firewall it refused them after a rotation.
  A member now presents its earlier transport keys in turn (`TestRemovedMemberServesAMemberThatHasRotatedSince`), so only a machine that knows none of those needs a current `council.json`.
- A machine whose address was taken over [dials the members](bugs/storage/displaced-machine-cannot-serve.md) to serve them.
- `BulwarkVerificationOverdue` fires after 5 days. An alert on any pending verification would fire for days after each planned change.

**Tests.** `TestRemovedMemberRetiresOnlyOnceItsLastIntactCopyIsRestored` runs five processes, damages the four that stay, removes the fifth and rotates all keys.
Also `TestMembershipIsVerifiedOnceEverySegmentHasAnHonestCopy`, `TestLogVerificationEndsWithItsMembershipAndItsDisk`, `TestRetiringMembersStaySourcesAfterFurtherChanges`,
`TestReplacedMemberServesStreamsToItsSuccessor` and `TestCheckVerification`.

An expected failure demanded that a listing show damage which changes no listing. `TestDamageWithAnUnchangedListingFailsTheVerification`
keeps its fault, and requires that the holder cannot vouch for the segment until it has an intact copy from a peer.
