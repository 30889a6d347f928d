# Setting one bound of a key's period undid a change of the other

**Found by** a model that tested the fixes of the imports.

**Cause.** The command copies the other bound from a read. A change of a key's period had no previous value, so nothing noticed a change between that read and the proposal.

**Fix.** The change records the period that was read. The command compares it again before it signs, and from rules version 6 the council denies the proposal as stale.

**Rejected.** Comparing the time of the last change with that of the request's ID, which a clock error of a second would defeat. Cancelling after a second read, which a reviewer can overtake.

**Cost.** Released programs cannot parse such a proposal. It arises only under version 6, and only if the command keeps a bound of a registered key.

**Test.** `TestKeyPeriodFromAnEarlierReadIsStale`.
