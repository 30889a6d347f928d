# A member that could not dial was shown as `voting`, and counted in the fault margin

**Found by** a model that tested four member processes with a packet filter.

**Symptom.** One member accepted connections but could open none, and another was down. After a pause of 7 s the council decided nothing. `status` showed three members as `voting`, and `doctor` named no broken link.

**Cause.** Either side dials a frame connection, so heartbeats flowed. The confirmation of the membership needs a stream that the member dials itself, and without it the member drops every block. Its health ignored that.

**Fix.** A member whose poll has failed beside a quorum of live peers is `syncing`, and names the peers that it cannot dial. Every 5 s it also opens a stream to one live peer in turn, and to all after a failure.
Its status omits a peer that two attempts have failed to reach, so `status`, `doctor` and the guards count a broken link before any stall, also in earlier programs. The protocol reads none of this.

**Costs.** One TLS handshake in 5 s for each member. With 31 members a single one-way link shows within 150 s.

**Not changed.** Such a member still does not resume until it can dial, which the manual requires of every member. A poll over the frame connection would add messages to the defence against retired keys, and the member could still not catch up.

**Open.** At round trips over 2.5 s the probe times out, probably because its 5 s must cover two of them. A tester saw `status` report broken links at 2.6 to 2.9 s, while requests were certified.

**Tests.** `TestMemberThatCannotDialIsNotCountedInTheFaultMargin` and `TestMemberThatCannotDialIsNotVotingAfterAStall`.
