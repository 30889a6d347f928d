# An import accepted another spelling of a registered role

**Found by** a model that read the import's checks.

**Symptom.** A row with `Duty` beside a registered `duty` made a second role, if the policy named neither.

**Cause.** Roles were compared only with the policy and the other rows.

**Fix.** A role that is neither registered nor in the policy is refused if another spelling is still held after the import. So a file can still correct the spelling for all holders.

**Test.** `TestRoleThatDiffersFromARegisteredOneOnlyInSpellingIsRefused`.
