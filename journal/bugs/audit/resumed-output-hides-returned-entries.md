# A resumed export or mirror claimed the entries that a hold had brought back

**Found by** a model that tested the operators' tools.

**Symptom.** An export began after a deletion, and a hold then lowered the members' start. The next run exited 0 without a warning or `retained_from_index`, and had 4,723 of 71,966 matches.

**Cause.** A result described the source's start, which could only rise in earlier releases, and not that of the output.

**Fix.** A cursor records the start of its first run, as a mirror's manifest does. If the source now starts earlier, the result keeps that index, and a warning names the missing range. An output only grows at its end, so those entries need a new one.

**Limit.** A cursor of an earlier release has no such record.

**Test.** `TestResumedOutputSaysThatItLacksReturnedEntries`.
