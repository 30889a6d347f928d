# A wiped member keeps only one copy of the membership changes

**Found by** CI. `TestMembershipChangesOutlastDataDirectory` failed in about 2% of its runs, and it failed at `cff58809` too.

**Cause.** `Ledger.loadCouncil` takes the trust root for what is stored. A member that starts with an empty `data/` and a current `council.json` therefore writes no `data/council.json` until the next change.
The test's check opened that disk with the genesis as its trust root, which no member does. It rebuilt the state from the log, unless the member had just stored a snapshot, whose membership it then did not know.

**The test.** The check now opens a wiped member's disk with that member's own `council.json`, as its start does. Every other disk is still opened with the genesis. It passed 240 of 240 runs. Nobody else has reviewed this change.

**Open.** The second copy is still missing, which `TestWipedMemberStoresBothCopiesOfTheMembershipChanges` shows in every run as an expected failure. The first `Sync` could write it.
That is not built: it would store a change before its block, and would make the commands that only read a stopped member write to its disk.
