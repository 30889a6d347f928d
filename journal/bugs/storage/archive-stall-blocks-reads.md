# A stalled archive blocked reads of recent entries, and its failures were reported as final

A model that tested the storage stopped all reviews with two proofs of evicted entries. Each held one of at most four read slots for 30 s, also after its caller had left.

The API now reads through a `logstore.Reader` with the call's context. During a request to the archive, a read gives up its read and search slots, and holds one of 16 archive slots.

Two suspicions from reading proved true. If the pending entry that shows a reviewer's right was unreadable, the answer was `PERMISSION_DENIED`; it is now `NOT_READY` or `INTERNAL`.
A tile that the archive failed to supply had status 404, and now has 503.

Tests: `TestStalledArchiveDelaysOnlyReadsOfEvictedEntries`, `TestArchiveOutageIsReportedAsTemporary`.
