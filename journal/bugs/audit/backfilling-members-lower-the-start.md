# After a deletion, audits failed for as long as f + 1 members backfilled

**Found by** a model that tested the operators' tools. The rule of [the (f + 1)-th lowest claim](one-member-moves-log-start.md) had caused it.

**Symptom.** A council that had deleted entries added two members. Every audit without `--from` then exited 4, and blamed the four intact members.

**Cause.** A new member's start is 0 until its backfill has ended. It sent no `Bulwark-Log-Start`, which an auditor reads as a log from the genesis.

**Fix.** A member that lacks the segment at its start sends `unknown`, and makes no claim.

**Test.** `TestMembersThatBackfillDoNotLowerTheStart`.
