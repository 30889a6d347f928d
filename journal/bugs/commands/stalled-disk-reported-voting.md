# Health checks counted members that could not vote, and called a halted council ready

Models that tested the core and the operator's tools found three forms. A member with a blocked fsync, or with no peer, stayed `voting`, so `status`
said that one more could stop, and stopping it halted the council. With one member stopped and one observer among four, `/readyz` gave 200.

**Cause.** Every check read the consensus state, which only says that the member once caught up. Each tool added its own conditions to it.

**Fix.** `replica.Status.AssessHealth` is the one definition. It reports `syncing` after 5 s of a stalled WAL, log sync or consensus loop, in a view
that the others have not entered, or when the unreachable members could be a quorum by themselves. It runs when asked, so a blocked loop cannot freeze its answer.
A voting member without a quorum of voters or a recent commit gets a reason, and is not ready. `client.ListVoters` gives every tool the fault margin.

Two simpler rules were rejected. Requiring a quorum of peers for `voting` would blame all survivors of a halt. Counting `voting` alone would
report a margin of ten for a council split 15 to 16. A new state name would have made released clients show the member as unreachable.

**Cost.** A silent peer now leaves the note's count after 5 s, not after a few heartbeats, which keeps readiness steady under load. The alerts need the new
metric `bulwark_ready`. Heartbeats are unchanged, so the other members learn of a stalled disk only from the missing commits.

**Tests.** `TestMemberWithStalledDiskIsNotCounted`, `TestIsolatedMemberIsNotCounted`, `TestMemberIsNotReadyWithoutAQuorumOfVoters` and
`TestMemberIsNotReadyWithoutARecentCommit` in `test/operator`; `TestAssessHealth`; `deploy/alerts_test.yml`, whose first test now feeds the same values as `bulwark_ready`.
