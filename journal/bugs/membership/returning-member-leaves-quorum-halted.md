# A member that missed two replacements left a connected quorum halted

**Found by** a model that checked recorded runs against the promises.

**How it showed.** Member 6 of 7 was down while members 5 and 4 moved to new machines, in two proposals. Members 0 and 1 then stopped, and member 6 returned. Five intact members were connected, and decided nothing.

**Cause.** A member follows a change only if f + 1 addresses of the outgoing membership report it, and two were left. The guard of `put-members` keeps a quorum of machines in one change, which leaves f + 1 after f crashes.
It did not add up the changes of one absence.

**Why the member cannot decide this.** Suppose that members 2 and 3 are Byzantine, the other four have rotated their keys, and those four are cut off from member 6. With the retired keys, 2 and 3 can sign both changes and run both new members.
Member 6 receives the same bytes as in the halt, so any rule that ends the halt lets f members [fork its log](../consensus/offline-member-stores-forged-log.md). Counting the new members, or the member itself, is such a rule.

**Fix.** The commands no longer create that state. For each member that stays and is not voting, `CheckAbsentMembers` finds the last membership that it must know. From that one on, f + 1 voters must keep their addresses, plus one for each
crash that the new quorum tolerates. The evidence is the change that added the machine, its signature in a seal, its own status, or the epoch of its last heartbeat as f + 1 peers report it in the new `absent_peer_epochs`.
A change that does not lower that margin, such as a rotation, always passes.

After `--force` the halt is still possible. The member's note in `status`, `doctor` and `/readyz` then names the cause and the remedy, and not a partition.

**Cost.** Peers forget heartbeats when they restart. A member that has been down since then counts as absent since the last seal that it signed, which can refuse a harmless change.

**Tests.** `TestSecondReplacementWaitsForAMemberThatMissedTheFirst`, `TestMemberReportsAChangeThatItCannotFollow` and `TestCheckAbsentMembers`. The case now follows the refusal's advice, and then repeats the outage.
