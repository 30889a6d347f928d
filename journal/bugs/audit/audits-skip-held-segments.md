# Audit commands skipped the held segments before the members' start

**Found by** a model that fixed the deletion under a hold.

**Symptom.** A legal hold kept segments on every member, but `audit search` omitted their entries, and `audit prove` called them deleted.

**Cause.** A member's start says two things: from where it has every block, and from where it has whole hash tiles. A segment without its tiles, or before a deleted one, stays before the start, and an auditor knew nothing but the start.

**Fix.** A member lists those segments with its tip. A run that adjoins the start lowers the member's claim, and the proofs that need the missing tiles come from frames, as they already did after damage.
A run before a hole is read as a log of its own, whose last header takes the place of the tip. It counts once more than f members list it, so one member can neither hide it nor make an audit wait for an invented one.

| Option | Verdict |
|---|---|
| Let every scan jump over the holes | Not built. Cursors, Parquet parts, shards and mirrors each promise that they have no gap. |
| **A run is a log with its own tip** | Chosen. No scan changed. `search` covers all runs, and the other commands name the range that selects one. |
| Authenticate the run by its QCs | Kept as the fallback. The last QC can be in the deleted segment, and retired keys need a consistency proof with that segment's hashes. The search root has neither problem. |

**Limit.** An entry before a hole has no proof under a later checkpoint, because the hashes to its right are deleted.

**Tests.** `TestAuditReadsHeldSegmentsBeforeTheStart`, `TestAuditReadsHeldSegmentsBeforeAHole` and `TestOneMemberNeitherHidesNorInventsHeldSegments`.
