# A resource name that a content filter refused blocked all later events

**Found by** a model that tested the connectors.

**Symptom.** A review for `rtu/east/union select` got 403, and so did its summary.

**Cause.** The summary kept the action and the resource, which the requester chooses.

**Fix.** If the summary is refused too, a message without those names follows.

**Test.** `TestFilteredResourceBlocksNoEvent`.
