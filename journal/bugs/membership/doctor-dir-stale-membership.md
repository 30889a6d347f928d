# `doctor --dir` checked a member against the genesis membership

A model that tested the operator's tools rotated all keys. The check then failed a voting member, and passed one that had only retired keys.

**Cause.** It read the directory's pinned `council.json` and ignored the membership changes that the member had stored. `dev --site` did the same.

**Fix.** Both read the council with which the member itself would start, through `ledger.ReadCouncil`.

**Test.** `TestDoctorChecksKeysAgainstTheStoredMembership`.
