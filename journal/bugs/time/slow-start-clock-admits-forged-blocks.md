# A member that started with a slow clock stored forged blocks

**Found by** a model that checked recorded runs against the promises.

**How it showed.** One of four members started with its clock 40 s slow, confirmed its membership over the API, and then got each real block 40 s late. After a rotation it committed blocks of the retired keys.

**Cause.** The [lower bound of the log's time](clock-step-admits-forged-blocks.md) began at the member's own clock, so old blocks renewed one poll without limit. A start far behind a log that is ahead had the same effect.

**Fix.** A poll verifies each peer's tip, and raises the bound to its time. Blocks renew a confirmation, and the member is current, only if the last poll had the tips of a quorum or of f + 1 current peers.
One of those is honest and has the latest block, or has voted for it. Answers over the API have no tip, so a member that has only those polls every 2 s.

**Rejected.** A limit on renewals makes every member poll under load, where a late poll stops its votes. Two slow members could also still confirm each other.

**Costs.** A poll verifies one QC for each answer. A QC that leaked keys date in the future makes a stale member poll every 2 s until it restarts.

**Remainder.** The bound must allow for a log that runs 1% slow. An adversary who starts a member with a slow clock, keeps stepping that clock, and delays all of its blocks gains 1% of that time: 30 s in 50 minutes.

**Tests.** `TestMemberThatStartsWithASlowClockIsNotCurrent` and `TestPeerStatusHasOnlyACertifiedTime`.
