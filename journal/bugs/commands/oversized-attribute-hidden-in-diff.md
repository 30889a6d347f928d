# An attribute of over 32 KiB was shown as `{}`, and then broke the listings

**Found by** a model that tested the decisions.

**Symptom.** A reviewer approved what looked like a removal, and gave a device more resources. `principals` and `put-principal` failed afterwards.

**Cause.** The format allows 65,535 bytes. The diff and the client rebuilt attributes under a request's limit, and the diff dropped the error.

**Fix.** The diff formats the decoded value, and listings parse under the format's limit. `review --approve` also refuses if it cannot read the roles
that a new key or a resumption would get.

**Test.** `TestAttributeLargerThanARequestIsShownAndListed` and `TestDiffWithoutTheCurrentRolesIsIncomplete`.
