# With the documented firewall, no new or replaced member joined

**Found by** a model that tested the fifth release.

**Symptom.** The members reached only each other's peer ports. The new machine stayed an observer of membership 0, and logged `cannot confirm the membership`.

**Cause.** It did not dial a peer port while its own membership named none of its keys, although the peers already accepted the new one. Only the API port was left.

**Fix.** It asks the peer ports with each of its keys, as a member that has missed a rotation does.

**Tests.** `TestMemberLearnsOfItsAdmissionWithoutAPIPorts`.
