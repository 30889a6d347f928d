# A lost tail made a member's log unreadable

- **Found by** a model that tested the storage: `test/cases/auditing/lost_tail_blocks_member_log`.
- **Symptom.** With a damaged, empty or deleted `tail`, every command with `--source data/log` exited 1. Without the file, the error asked for `mirror.json`.
- **Cause.** That file both identified a member's log and gave its end.
- **Fix.** `seals/` identifies it too, so `audit mirror` also refuses to write there. Without a usable tail, the source ends at the last certified frame in its other files, and warns that later entries are missing.
- **Test.** `TestMemberLogWithoutATailIsASource`.
- **Cost.** One more scan of the unsealed files, only without a usable tail.
