# The monitor passed over one of only two members

**Found by** a model that read the code, as a lead.

**Symptom.** Two members answered, and the checkpoint of one could not be compared. With a state file, `audit monitor` exited 0, and printed `1 members agree`.

**Cause.** It tolerates a minority of the answers, and counted its state file as a third one.

**Fix.** Only members count. The same run now exits 4.

**Tests.** `TestMonitorPassesOverOneCheckpointWithUnreadableTiles`.
