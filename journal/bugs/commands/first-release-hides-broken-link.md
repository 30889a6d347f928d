# A broken link between members of the first release was not counted

**Found by** a model that tested the [fault margin](broken-link-misstates-fault-margin.md) (`durability/first_release_hides_broken_link`).

**Symptom.** `status` said that one more member could stop, and `put-members` accepted a replacement that halted the council.

**Cause.** Those members list no peers, and counted as linked to all.

**Fix.** Such a member lacks one link for each voting peer beyond its number of live peers. A live peer that does not vote can hide one broken link, since the member does not say which peers it counts.

**Test.** `TestBrokenLinkCountsWithoutPeerList`.
