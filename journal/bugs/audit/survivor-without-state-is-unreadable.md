# No command read the log of a survivor that could not rebuild its state

**Found by** a model that tested the storage (`storage/survivor_without_state`).

**Symptom.** A lone survivor with one damaged recent frame stayed at "restoring its state". Its sealed segments could be read as a copy of the archive, but up to a million entries in `active` and `tail` could not.
The same held for the disk of a removed member.

**Cause.** A member without a state [authorizes no auditor](../api/revoked-auditor-reads-restoring-member.md), and `--source` took its log directory for a mirror without a manifest.

**Fix.** `--source` reads a member's `data/log`, with `tail` in place of the manifest. It writes nothing.

**Rejected.** Authorizing in the state before the damage: the lost frame may hold the auditor's revocation. So the member itself still answers 503.

**Test.** `TestLogDirectoryOfAMemberIsASource`.
