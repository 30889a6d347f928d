# A shrunk council halted if only removed members held the last blocks

- **Found by** a model that tested the core: `test/cases/record/shrink_loses_last_blocks`.
- **Symptom.** `remove-members` shrank 13 members to 4. Those four were killed after the check of `review`, and stayed `syncing` after their restart. 263f522 passes the case.
- **Cause.** The quorum that commits a change can consist of removed members. A returning member follows the change before it has its block, and then downloads only from the new membership.
- **First fix.** `put-members`, `remove-members` and `review --approve` refuse a change unless every current quorum includes more than f members of the new membership that stay.
  `--force` and the Go client still reached the halt. The guard stays, because no download helps once the removed machines are gone.
- **Fix of the cause.** The members whose peer address the latest change removed are sources too (`internal/ledger/statesync/removed.go`): for a catch-up while no peer proves a block after
  the change, and for a backfill while a gap starts at or below it. They are leased only after every member has failed. A faulty member may prove the seal and withhold its block,
  so a member's tip at the seal does not exclude them. The protocol and whom the transport accepts are unchanged, since a removed member already accepts the new membership's keys.
- **Retired keys gain nothing.** A tip or a snapshot needs the pinned seal, and a frame needs parent hashes from it. Three rules count f + 1 peers to skip a range, to raise the snapshot limit
  and to give up a segment, and one to confirm a frame below a lost segment. None counts a removed member. The first draft counted it in the last, where the source itself was the first of f + 1.
- **Rejected.** Taking the known seal as the target without a peer that has it: `CatchUp` must return if no peer has more, because the blocks may be only in the member's own WAL.
- **Tests.** `TestRemovedMembersServeTheLogUpToTheirRemoval` and `TestRemovedMembersServeASealThatAMemberWithholds` fail without the fix, and `TestRemovedMembersConfirmNoFrameBelowALostSegment` with the first draft.
  Also `TestHistoryForgedByRemovedMembersIsNotStored`, `TestStreamToARemovedMemberIsOneWayAndPinned` and `TestRemovalKeepsMoreThanFMembersOfEveryQuorum`. The case now uses `--force`, and no longer counts a refusal as a pass.
- **Cost.** Without `--force` a large reduction takes several changes: from 31 members to no fewer than 15, and from 13 to 6. A download that all members fail also waits for the timeouts of removed machines that do not answer.
- **Later.** Rules version 5 [enforces the limit itself](../../membership-guards.md#only-the-commands-limited-the-machines-that-leave), and removed members [stay sources across further changes](../../retiring-members.md).
