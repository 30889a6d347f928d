# A halted council whose survivors had restarted had no checkpoint

**Found by** two models, which tested the operator's tools and the audit.

**Symptom.** With the quorum lost, a restart of the survivors made the tile export, `audit check` and `audit prove` exit 4 for every entry, permanently.
A council that halted at a membership change failed in the same way without a restart.

**Cause.** The latest checkpoint was only in memory, on the assumption that another forms within a second. That takes a quorum.

**Fix.** A member writes it to `data/checkpoint` every 5 s and when it stops. After a start it serves that note if it verifies and the log covers it.
`check` and `prove` fall back to the certified tip when no checkpoint covers the entry, as they already did for a mirror.
A tile export accepts retired keys for exactly the size and root of the latest membership change, which `council.json` pins.

**Cost.** Every 5 s a member verifies one cosignature of each member and makes two fsyncs, off the path of a request.
After a crash of all survivors the checkpoint can be 5 s older than the last one served. Later entries are still proved under the tip.
With no member reachable, `check` waits for its timeout twice: for a checkpoint and for the tip.

**Tests.** `TestCheckpointSurvivesAStopWithoutQuorum` and `TestCheckpointSurvivesAKillWithoutQuorum` in `test/crash`;
`TestEntryWithoutACheckpointIsProvedUnderTheTip` and `TestTileExportAcceptsRetiredKeysOnlyForTheirSeal` in `internal/audit`.
