# After a deletion, the console's search failed and reported a lost quorum

**Found by** a model that tested the fifth release.

**Symptom.** A search whose range reached before the retained log lost its matches, and said that too few members had answered.

**Cause.** The scan read the deleted entries, and the client retried the refusal until its timeout.

**Fix.** The scan ends at the start of the retained log. The response names that index, and the console shows it in a warning.
A decision whose pending entry is deleted failed the search of anyone who needed that entry for access. It is now left out for them.

**Tests.** `TestSearchCoversTheRetainedLog` and `TestDecisionOfADeletedPendingEntryFailsNoSearch`.
