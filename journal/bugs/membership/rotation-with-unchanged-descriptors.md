# A rotation with the old descriptors passed every check, and changed no key

**Found by** a model that tested the release's runbooks.

**Symptom.** `put-members` with the descriptors in force logged a membership change. `review`, `status` and `doctor` then all looked as after a rotation.

**Cause.** The command always built the next membership, and the test for an unchanged value skipped that kind.

**Fix.** Equal members give `unchanged`. Each descriptor with its member's current keys is named in a warning; it is not refused, because a glob of all descriptors is the usual way to add one member. `doctor --dir` warns of keys that are newer than those in force.

**Tests.** `unchanged_members.txtar`.
