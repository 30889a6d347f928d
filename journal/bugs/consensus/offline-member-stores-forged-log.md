# A member that missed a rotation takes blocks and transitions from one peer

This covers `offline_member_stores_forged_log`, and the forged transition of `lost_disk_trusts_retired_keys`.

**Found by** a model that tested the documented limits.

**How it showed.** A member was stopped while the others rotated their keys. After its start it reached only a faulty peer, committed blocks that the retired keys had signed, and never voted again.

**Cause.** A member committed whatever its own membership had signed. Discovery and catch-up adopted the first transition that anyone proved.

**Fix.** A member runs the [clients' poll](../membership/retired-keys-redeem-twice.md) at its start, and when it has had no new block for 2 s. A confirmation lasts 5 s, and each block with a recent time renews one that is still valid. Without one, the replica gets no vote, QC or block,
and catch-up waits. Heartbeats pass, so that `status` still explains a halt. The poll uses the peer port, and the API only if that fails. The member does not count itself: with f faulty peers that would make f + 1.

Two exceptions keep the council live:

- One supporter is enough for a seal that has the member's own commit vote, unless another seal has f + 1. After a crash of all members, only one may have the QC.
- A member that forms a quorum with peers that know of no successor goes on, although it has seen a valid one. A faulty leader may have shown the QC to nobody else.

**Costs.** A start, or a return from a pause of over 5 s, waits for three more round trips. In a stall each member opens a stream to each peer about every 2 s. Each consensus message costs one reading of the clock.
A member that was away until fewer than f + 1 of its peers remain at their addresses needs a current `council.json`; before, one was enough.

**Tests.** `TestMemberThatMissedRotationAcceptsNothingFromOnePeer`. `TestMemberFollowsSeveralMissedRotationsOfAllKeys` and the unchanged `TestCouncilRecoversWhenAStoredMembershipChangeIsInNoLog` show that recovery needs no operator.

**Changed tests.** A test of the discovery required a transition on one member's word; `TestPollDecision` and `TestUnauthenticatedAnswerSupportsOnlyValidTransition` replace it.
The crash tests waived their check of the write order after any catch-up stream, which every start now opens. They waive it only after a member took a change from its peers.
