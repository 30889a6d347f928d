# A refusal advised a denial after the switch that approves the request

**Found by** a model that tested rules version 4 (`rules/switch_approves_denied_request`).

**Symptom.** Under version 3, an approver's denial of a request with enough approvals was refused with "deny it under version 4". The switch then approved the request at once.

**Cause.** The message overlooked that the switch starts a recheck.

**Fix.** The message, the runbook and the changelog say what works: a cancellation, or another reviewer's denial, before the switch. No decision changes.

**Test.** `TestMemberRefusesADenialThatWouldApproveUnderRules3`.
