# A misspelled `@reviewers` was installed in silence

A model that tested the decisions found it. With two letters swapped, `set-policy` and `review` printed nothing, and firmware was then approved without review.

**Cause.** The compiler knew synonyms but no typing errors, and the commands dropped its warnings.

**Fix.** A name within one edit of an obligation is an error in every command, in a new genesis and, from version 4, in a proposal. The commands and the diff print the warning for any other unknown annotation. A `forbid` on a name that no request can have is refused too.

Making it a compile error of version 4 was rejected: a typing error in the policy in force would have withheld every other fix, and left the error in force as well. The runbook's `policy check` reports it instead. Before the switch, an earlier release's command can still install one.

**Tests.** `TestUnknownAnnotationIsRefusedOnlyInANewPolicy`, `TestInvalidNewPolicyIsNotInstalledAndBlocksNoSwitch`, `TestScripts/policy`.

**Since then.** From rules version 5 [every unknown annotation is refused](../../silent-restrictions.md#annotations). The first two tests are now `TestUnknownAnnotationIsRefusedOnlyInANewPolicy` and `TestInvalidNewPolicyIsNotInstalledAndBlocksNoSwitch`.
