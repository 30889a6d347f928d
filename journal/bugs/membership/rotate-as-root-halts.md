# `member rotate` as root wrote keys that the member could not read

A model that read the code ran the rotation as root. `doctor --dir` passed, and the council halted when the proposal took effect.

**Cause.** Neither command looked at the owner of the files, and the proposal's guard did not ask whether a member had loaded its new key.

**Fix.** `member rotate` and `member init` refuse any user but the owner of `keys/`, and `doctor --dir` fails for a key file of another user.
The guard counts only [loaded keys](replace-same-address-halts.md), whatever keeps a member from reading one.

**Test.** `TestOnlyTheOwnerOfTheKeysChangesAMemberDirectory`.
