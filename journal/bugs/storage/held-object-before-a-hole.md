# A held object of the archive was copied to no member if the next segment was gone

**Found by** a model that tested the deletion under a hold.

**Symptom.** The archive refused to delete one object, and deleted the next. Under a later hold no member fetched it, and no audit of the members read it.

**Cause.** A segment is authenticated by its successor or by its search root. The root is the hash of a summary, and members had deleted that with the segment.

| Option | Verdict |
|---|---|
| Compute the summary from the object | Built, for archives of earlier releases. Alone it fails for the likeliest case, a single locked object: the index needs each entry that a review cites, and the first reviews cite the previous segment. |
| **Upload each summary beside its object** | Built. The summary is deleted only after its object. |
| Trust the QC in the object | After years of retention its keys are retired, and it does not show where a segment ends. |
| Delete objects strictly in order | One locked object would [keep all later ones](locked-object-blocks-deletions.md) past their retention. |

**Cost.** One object of 4.5 KB and one listing request for each segment. After a start or a loss in the archive, a member lists the summaries again, 256 in a pass.

**Open.** An object that an earlier release left before a hole has no summary. If it cites a deleted entry, the buckets of that citation are unknown, so nothing can reproduce the root. A segment without a root has
[no proof either](lost-segment-blocks-backfill.md). The object stays in the archive. `TestMemberFetchesAHeldObjectThatCitesADeletedEntryWithoutItsSummary` is an expected failure.

With four member processes, 4.3 million entries and no summary, all four fetched the object after the hold. Without the fix none had it after 70 s.

**Tests.** `TestMemberFetchesHeldObjectsOfTheArchiveBeforeAHole`, `TestMemberFetchesAHeldObjectThatCitesAnEarlierSegment`, `TestSummaryStaysInTheArchiveAsLongAsItsObject`,
and with running members `TestHeldObjectOfTheArchiveBeforeAHoleReturnsToTheMembers`.
