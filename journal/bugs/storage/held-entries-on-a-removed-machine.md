# Held entries that only a removed machine has are copied to no member

**Found by** a model that tested the deletion under a hold. **Still open.**

**Symptom.** One member was down while the others deleted, and kept 1,028,428 entries under a later hold. After its replacement `doctor` said that its disk was no longer needed.

**Cause.** A member verifies its log from its own start, which never moves back, and a new member takes the start of the majority.

**Partial fix.** While a hold, a notice or a longer retention covers expired entries, `doctor` warns in place of releasing the disks.

**What remains.** The members would have to move their starts back and fetch what any peer offers, as far as it verifies. That must not count as a gap, since a faulty peer could
claim entries that nobody has. It was not tried.

**Tests.** `TestNoDiskIsReleasedWhileExpiredEntriesAreKept`, and the expected failure `TestMemberFetchesHeldEntriesThatOnlyOnePeerHas`.
