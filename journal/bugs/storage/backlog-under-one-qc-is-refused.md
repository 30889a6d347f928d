# A backlog that a restart stored under one QC was refused by every reader

**Found by** a model that tested the fifth release.

**Symptom.** The fsync of `active` stalled while 41 MiB were committed, and the members were killed. They recovered every block from the WAL. From then on no member could
repair or backfill that segment, no archived copy passed its verification, and a mirror reported that the honest members "served wrong frame boundaries".

**Cause.** The WAL keeps only the last commit QC, so a restart appends the whole backlog under it. The backlog's limit counted a block once against 48 MiB.
The readers' limit counted its encoded plus its decoded size against the same 48 MiB, and left no room for the commit that crosses the backlog's limit.
Catch-up accepted 128 MiB, so a faulty peer could also make an honest member store such a segment, by removing QCs.

**Fix.** One limit, `segment.MaxUncertifiedBytes`, of 112 MiB of decoded blocks: the backlog, and a whole vote window of full blocks. Repair, backfill, archived copies, mirrors and
catch-up use it, and an auditor buffers two such runs. No file changes, so the segments that exist become readable. A mirror that is opened again now counts the frames of
its active file too. It had stored on a retry what it had refused, and its next check called that damage.

**Rejected.** A commit QC in the WAL for every few MiB changes the WAL's format, and leaves the existing segments unreadable.

**Cost.** A faulty source can make an auditor buffer 256 MiB for each worker, where it was 128, and a repair write 224 MiB to its temporary file, where it was 48.

**Tests.** `TestEveryReaderAcceptsABacklogUnderOneQC` and `TestCopyWriterRefusesALongRunWithoutAQC`. A log and a mirror that the fifth release's programs wrote after such a stall
were also read by the fixed programs: the mirror passed `--check-all`, and a member repaired the segment from its peers.
