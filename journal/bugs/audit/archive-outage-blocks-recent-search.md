# An unreadable old block failed every search of recent entries

**Found by** a model that tested the audit (`auditing/archive_outage_blocks_recent_search`).

**Symptom.** In an outage of the archive, `audit search --since 1m` and `report` exited 4, although every member had those entries on its disk.
A damaged file of a mirror likewise failed commands that did not need it.

**Cause.** `searchBlocks` bisected from height 0, and failed with any probe.

**Fix.** It gallops back from the tip, so a recent range reads only recent blocks. After a failed probe it tries heights on both sides, once each and for up
to 30 s, and fails if they do not exclude the unreadable blocks.

**Cost.** A bound in the oldest part of the log takes up to half as many probes more. A search that needs an unreadable block can take about 40 s longer to fail, if reads stall.

**Tests.** `TestSearchOfRecentEntriesReadsNoOldBlock`, `TestSearchAvoidsBlocksThatNoMemberServes` and `TestSearchAvoidsDamagedSegmentsOfMirror`.
