# `evidence list` could omit a conviction while the members' starts differed

**Found by** a model that read [the fix for deleted evidence](../storage/deleted-evidence-breaks-list.md).

**Cause.** The command makes two calls. The first returns the entries that any member of a quorum proves. The second returned the evidence that over f members state, but only if one of them had deleted its entry.
The convicted member can omit its entry from the first, and call it retained in the second.

While starts only rise, that alone hides nothing: the two quorums share an honest member, which either proves the entry or reports it as deleted. But that member may be wiped in between, and
a start now [moves back under a hold](../storage/held-entries-on-a-removed-machine.md).

**Fix.** The second call, `ListStatedEvidence`, returns every conviction that over f members state. Every honest member of its quorum does, wherever its log starts.

**Test.** `TestEvidenceIsListedWhileTheStartMovesBack`.
