# A dry run did not mark an administrator's suspension

**Found by** a model that tried an open lead with real members.

**Symptom.** `governance suspend admin-2 --dry-run` lacked the line `SUSPENDS admin`, which the real proposal has.

**Cause.** The dry run described its changes before it knew that they need reviewers, and a suspension without any is shown without reading the roles.

**Fix.** It describes them with the requirements of its decision.

**Test.** `import_leavers.txtar`.
