# A member did not store a proof that a client submitted to it

**Found by** a random failure of `TestProofFoundWithoutQuorumSurvivesAKill` in CI.

**Cause.** Only the peers to which a member forwarded a proof stored it. A leader proposes it instead, so without a quorum no member stored it.
The test stopped the leader to avoid that, but a handover could give it a new one.

**Fix.** The member that admits a proof stores it too. Other requests are unaffected.

**Test.** `TestLeaderWithoutQuorumStoresASubmittedProof`.
