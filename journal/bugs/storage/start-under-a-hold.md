# Under a hold, one peer chose where a new member's log starts, and an old disk never became whole

**Found by** a model that tested the fifth release.

**Symptom.** A member whose disk was older than the retention returned under a hold, and reported 988,127 missing entries for good. By reading, a faulty peer could also make a wiped member
skip expired entries that the hold kept.

**Cause.** Under a hold the state does not say where the members stopped deleting. A member took its own first snapshot for that place. That was either its old one, or the first that one peer had listed.

**Fix.** A member with a gap asks all peers for their minimum index, and takes the (f + 1)-th lowest, or a lower one if few answer. It keeps its own earlier segments until they may be deleted.

**Tests.** `TestMemberGivesUpOnlyTheEntriesThatItsPeersHaveDeleted` and `TestFaultyPeersCannotMoveTheSelectedMinIndex`.
