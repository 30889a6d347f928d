# An import dropped a row above its header that had a multi-line cell

**Found by** a model that tested governance.

**Symptom.** A row with two keys on separate lines was taken for a title, so an administrator kept a role that the file removed.

**Cause.** `checkTitles` parsed each line alone, and neither half of the row was valid.

**Fix.** It parses a whole record from each line above the header.

**Test.** `TestRowIsNeverDroppedOrRenamed`.
