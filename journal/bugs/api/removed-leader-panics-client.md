# Removing the leader could crash a program that uses the client

A model that checked the promises found it, by delaying an answer while another goroutine followed the membership change.

**Cause.** An answer is verified without the client's mutex. `recordLeader` then looked up its proposer in a newer membership, and dereferenced the missing member.

**Fix.** A proposer that is no longer a member leaves the leader's site unknown.

**Test.** The client no longer follows the leader's site, and the test [went with that code](../../changed-tests.md#every-test-of-the-fourth-release-that-is-gone).
