# One auditor could hold all of a member's frame streams

A model that read the code noticed that the 128 streams had no owner, so one auditor's stalled streams gave every other auditor status 429.

An auditor now gets another stream only while it has fewer than remain free, and always gets its first. The total can exceed 128 by one stream for each auditor.

Test: `TestTenAuditorsCannotHoldAllStreams`.
