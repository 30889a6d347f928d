# A shrunk council halted if only removed members held the last blocks

- **Found by** a model that tested the core: `test/cases/record/shrink_loses_last_blocks`.
- **Symptom.** `remove-members` shrank 13 members to 4. Those four were killed after the check of `review`, and stayed `syncing` after their restart. 263f522 passes the case.
- **Cause.** The quorum that commits a change can consist of removed members. A returning member follows the change before it has its block, and then downloads only from the new membership.
- **Fix.** `put-members`, `remove-members` and `review --approve` refuse a change unless every current quorum includes more than f members of the new membership that stay.
  The case counts that refusal as a pass.
- **Not tried.** Downloading from removed members, which changes whom the transport accepts. It would not help once their machines are retired.
  So a change with `--force`, or one that is approved without these commands, can still halt the council in this way.
- **Test.** `TestRemovalKeepsMoreThanFMembersOfEveryQuorum`.
- **Cost.** A large reduction takes several changes: from 31 members to no fewer than 15, and from 13 to 6.
