# The console's search missed a fleet by the counts in its row

**Found by** a model that fixed the console.

**Symptom.** A fleet whose row said "1500 unused" was not found by those words.

**Cause.** Members select candidates by the words for a use, and knew no counts.

**Fix.** For a fleet approval a member ignores the terms that could be a count. The console then matches them with the row.

**Cost.** A search for a number up to 2,000 fetches the fleets that match its other terms.

**Test.** `TestSearchFindsAFleetByTheCountsInItsRow`.
