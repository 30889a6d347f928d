# `audit report --principal` omitted the uses of break-glass that the principal had acknowledged

**Found by** a model that tested the fifth release, as a lead.

**Cause.** A row that was approved at once was filtered by its own entry, which does not name a later acknowledger.

**Fix.** Such a row waits for its acknowledgment, as a pending one waits for its reviews. An indexed report also fetches the resources of the principal's acknowledgments.

**Test.** `TestReportOfAPrincipalHasTheUsesThatItAcknowledged`.
