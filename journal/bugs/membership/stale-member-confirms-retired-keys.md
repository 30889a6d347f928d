# f faulty members and one stale member confirm a retired membership

**Found by** a model that tested the confirmation of memberships.

**How it showed.** A device with an old `council.json` reached two of four members: a faulty one with the retired keys, and an honest one that had been cut off during the rotation.
`exec` ran a used approval, `request` approved a suspended principal, and `council update` renewed the retired pin.

**Cause.** Once the other members had failed or been silent for 2 s, `trustroot.Poll` accepted any f + 1 answers without a successor, even from members without a recent block.

**Fix.** A confirmation needs f + 1 members with a recent block, or a quorum. That holds for submissions, `Wait`, `UpdateCouncil`, pins and members. A member judges a peer by the time of the tip in its status.
The weaker condition only calls `Poll.OnHalted`, for two users:

- Other reads are repeated, and need the same entries from f + 1 members, or a confirmation meanwhile. The client neither exports nor caches that state on disk.
- `council update` stores the changes that it has followed, says that it could not confirm the last, and records no confirmation. With no change to store, it exits 4.

**A failed attempt.** Those reads first returned one member's entry with a warning, and so a forged one. `TestHaltedCouncilIsReadWhileFaultLimitPlusOneMembersAnswer` required that
of one voting and one syncing survivor, which no client can tell from the attack. It now requires an unknown outcome there, and a result from two voting survivors.

**Costs.** They arise only while the council is halted and fewer than a quorum answer. A read times out unless f + 1 voting members return the same entries. Pins are not renewed, `Wait` blocks, and a lagging member takes no blocks from the other survivors.
An audit waits 3 s and warns, `doctor` waits for its `--timeout`, and a client keeps polling the members for 15 s after a read.

**Tests.** `TestReadFromFaultyAndStaleMemberIsRefused`, whose stale member now has its own log instead of the forged one, `TestFaultyAndStaleMemberConfirmNoDecision`, and `TestPollDecision`, which has the members' rule. Its row for three stale members of seven required a confirmation, and now requires none.
