# A successor dropped unacknowledged uses of break-glass without a message

**Found by** a model that read the code of the inheritance.

**Symptom.** Uses that awaited an acknowledgment were in no list of the successor. Neither `council successor` nor its runbook said so.

**Cause.** An acknowledgment cites an entry of its own council, so those uses are not inherited. Only the page on acknowledgments mentioned that.

**Fix.** The command counts them and names the report that lists them. Its help and the runbook list what else is dropped.

**Test.** `TestScripts/successor_unacknowledged`.
