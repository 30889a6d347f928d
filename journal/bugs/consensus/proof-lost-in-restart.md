# A restart lost a proof of equivocation that was not yet logged

**Found by** a model that tested the documented limits.

**Symptom.** Two members saw a double vote while the council had no quorum. They were restarted in turn, and nothing was logged when the quorum came back.

**Cause.** The detector held a proof only in memory until the log took it.

**Fix.** A member writes each proof that it finds or receives to `data/evidence/`, logs a warning with its bytes, and submits it again after a start.
The write runs beside consensus and is repeated if it fails. A stop waits for it; a crash within its few milliseconds loses that member's copy only.
A WAL record was considered. A file needs no new format, survives a damaged WAL, and works with `bulwark evidence verify` and `submit`.

**Cost.** One file of under 400 bytes for each accused key, which is never deleted.

**Test.** `TestProofFoundWithoutQuorumSurvivesAKill` in `test/crash`.
