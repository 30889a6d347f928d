# One old checkpoint with unreadable tiles failed every pass of the monitor

**Found by** a model that fixed [the same for a deleted part](old-checkpoint-stops-monitor.md).

**Symptom.** While no member could read some old tile, a faulty member that served a checkpoint of that time made `audit monitor` exit 4, and its state file never advanced. A checkpoint that was passed over also counted among the members that agree.

**Cause.** Any checkpoint that could not be compared was an outage.

**Fix.** Those of up to f members are a warning, and do not count. Failing gave no protection, since a faulty member can just as well serve nothing. More than f of them, or the state file's, are still an outage, so a fork whose tiles are withheld does not pass.

**Test.** `TestMonitorPassesOverOneCheckpointWithUnreadableTiles`.
