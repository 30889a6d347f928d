# Expired reviews denied their owner's new requests

A model that tested the release found it. On a quiet council, a burst of expiries took minutes to log.

**Cause.** A block logs a limited number of them, the leader did not hurry for the rest, and the budget counted them.

**Fix.** From rules version 6 the principal's budget does not count them. Due expiries are also a backlog, for which the leader cuts the next block at once.

**Test.** `TestExpiredRequestsUseNoneOfTheirOwnersBudget` and `TestDueExpiriesAreABacklog`.
