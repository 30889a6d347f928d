# The manual said that the scrub reads all local files

A model that reviewed the storage found it by reading. `scrubLog` reads the active and sealed segments, the indexes of evicted ones, and the seals.

**Cause.** The sentence was wrong. The other files are not archives: the member has their contents in memory, verifies them at start-up, and recovers without them.

**Fix.** `docs/storage.md` lists what the scrub reads, and the check and the recovery of each other file. No code changed, so there is no test.
