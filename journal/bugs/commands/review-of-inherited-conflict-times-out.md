# `review --approve` exited 4 for a proposal that now took an inherited attribute

**Found by** a model that tested the commands.

**Symptom.** Two proposals registered a resource and gave its ancestor an attribute. After the first was accepted, the approval of the second waited for its timeout.

**Cause.** The members answer `NOT_READY` to such an approval, and the reviewer's command repeated only their other check.

**Fix.** From rules version 6 it also lists the overrides that the proposal does not waive, and exits 1 with them.

**Test.** `inherited_attributes.txtar`.
