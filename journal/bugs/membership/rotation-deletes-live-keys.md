# The key rotation runbook deleted the keys in force if the proposal had not taken effect

A model that tested the operator's tools followed the runbook while another membership change came first. The rotation was denied, but `review` and `status`
looked as they do after a success. The last step deleted every member's only valid keys.

**Cause.** Nothing said which generation was in force, and a member dropped a key from memory as soon as its file was gone.

**Fix.** `member prune-keys` replaces the manual deletion. It deletes only generations that an earlier stored membership names, and nothing unless the keys in force are there.
`review` refuses a superseded membership, and says whether an approved one is in force. A running member keeps the keys in force and rewrites their files.
Keeping them only in memory would have moved the loss to the next restart.

**Cost.** Deleting its key files no longer stops a running member from voting.

**Tests.** `TestPruneKeysDeletesOnlyRetiredKeys`, `TestRunningMemberRestoresTheKeysInForce` and `TestReviewReportsWhetherTheMembershipIsInForce`.
