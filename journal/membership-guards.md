# Four guards around a membership change

A triage of the known issues found these by reading. A test then reproduced each.

## Retired signing keys stayed on every disk

They stayed until an operator ran `member prune-keys`, and a quorum of them deceives anyone with an old `council.json`. A member now deletes a signing key within 2 s,
once the change that retires it is durable. The plan also required the next key to be on disk. That adds nothing: the council never takes a retired key back, so it is of no use either way.

- **The key stays in memory until the state has the change.** A member can learn of a change before its block, and its replica panics if it cannot sign meanwhile. `prune-keys` had that fault too.
- **Transport keys stay.** They sign no block. A removed machine needs its own to serve the log, and `doctor` uses them to [tell a rotation from a replacement](retiring-members.md#rotations-and-reused-addresses).
- **A symbolic link is not deleted,** since that would hide a key which still exists. `doctor --dir` fails and names the file, as for a read-only volume.
- **The file is not overwritten.** SSDs and copy-on-write file systems keep the old blocks anyway.
- **What failed.** My first start-up check dereferenced a member that the membership did not list, so every added member panicked. The membership tests found it.

A member that adopts a forged removal erases a key that is still in force. That takes the adversary whom no protocol detects, and costs a replacement.
Tests: `TestMemberErasesOnlyRetiredSigningKeys`, `TestReplacedMemberErasesItsSigningKeyAndStillStarts` and `TestRetiredKeyThatCannotBeErasedFailsDoctor`.
Two attack tests now read the keys before the rotation. The scripts `lost_disk_trusts_retired_keys` and `scan_accuses_members_after_rotation` delete `signing-0` by hand
after a rotation, and so race with the member. They need to ignore a missing file.

## A confirmation was dated from the end of its poll

A poll keeps an answer for up to 10 s. In `TestMemberThatMissedRotationAcceptsNothingFromOnePeer`, an honest answer from before a rotation and a forger's answer 5 s later
made a member store forged blocks. The plan was to date the confirmation from the oldest counted query. The start of the poll is as safe and needs no
bookkeeping. It costs one more round of queries after a slow poll.

## A convicted machine that hid its keys got new ones with a warning

The commands now refuse any new key at a convicted member's peer or API address, in any spelling, unless `--replaced-machine` names that member. The flag takes an ID,
so that a script which passes it for one machine does not clear another. `TestScripts/evidence` covers the proposal and the review.

## Only the commands limited the machines that leave

`--force` and the Go client could [leave the last blocks with removed members](bugs/membership/shrink-loses-last-blocks.md). Rules version 5 denies such a change, and the commands refuse it
before `--force` is read. They also keep their stricter count, in which a machine that is replaced at its address leaves. The limit is never below 0, or the rule would refuse a
large addition for the wrong reason. Tests: `TestRules5LimitsTheMembersThatLeaveAtOnce` and `TestForceDoesNotOverrideTheLimitOnLeavingMachines`. The catch-up tests now shrink 13 members to 4 in two changes,
and the script `shrink_loses_last_blocks`, which forced that in one, is deleted.
