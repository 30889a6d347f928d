# An unchanged record hid the mark of an administrator's new key

**Found by** a model that tested the clients.

**How it showed.** A proposal with an unchanged `put-principal` before `add-keys` lacked `NEW KEY FOR admin` for an administrator by grant. A second `set-period` in one proposal likewise lacked its mark, for any administrator.

**Cause.** `chainPrevious` replaced the value that held the current roles and grants with the result of the earlier change, which holds only what that change sets.

**Fix.** It keeps the roles and the grants that the earlier change does not set.

**Test.** `TestDiffMarksPrivilegesThatAGrantOrAPeriodGives` and `TestSecondPeriodOfAnAdministratorIsMarked`.
