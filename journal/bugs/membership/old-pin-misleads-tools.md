# With an old `council.json`, three commands blamed the council or a proof

**Found by** a model that tested the runbooks (`runbooks/status_hides_retired_membership` and `runbooks/old_pin_rejects_valid_evidence`).

**Symptoms.** With three of four members replaced, `status` and `doctor` reported a lost quorum of a healthy council. After a rotation, `evidence verify` said that the key in force "was never the signing key".

**Cause.** They took the file's membership for the latest. The first two had seen a valid successor, and dropped that error.

**Fix.** `status` and `doctor` say that the membership is retired, and draw no conclusion about the quorum. `evidence verify` is offline, so it names the memberships that it knows and `council update`, which the runbook now runs first.

**Tests.** `TestToolsResumeAfterTheReplacementOfEveryMember` and `evidence.txtar`.
