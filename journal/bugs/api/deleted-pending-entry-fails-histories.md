# A decision whose pending entry was deleted failed the histories of its whole call

**Found by** a model that tested the deletion, as a lead.

**Symptom.** Every member refused `GetHistory` for a page of search results that had such a decision, until the client's timeout.

**Cause.** The history began at the decision's related index, which can precede the retained log by a review period.

**Fix.** It begins at the start of the retained log, and has the reviews that remain.

**Test.** `TestHistoryOfADecisionOutlastsItsPendingEntry`.
