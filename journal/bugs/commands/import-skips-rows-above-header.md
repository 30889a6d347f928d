# An import dropped the rows above its header

**Found by** a model that tested the decisions.

**Symptom.** After a sort that included the header, a critical breaker was left out and opened without a manager.

**Cause.** Lines before the header were discarded as titles, unread.

**Fix.** The file is refused if such a line is a valid row, or has a key or a resource path in that column.

**Test.** `TestRowIsNeverDroppedOrRenamed`.
