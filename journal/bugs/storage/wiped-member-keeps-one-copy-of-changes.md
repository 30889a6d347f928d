# A wiped member kept only one copy of the membership changes

**Found by** CI. `TestMembershipChangesOutlastDataDirectory` failed in about 2% of its runs.

**Cause.** `Ledger.loadCouncil` took the trust root for what is stored. A member that started with an empty `data/` and a current `council.json` therefore wrote no `data/council.json` until the next change.
The same held for a file that was damaged, or older than the trust root.

**Fix.** The first `Sync` writes the file in all three cases.

**Wrong guesses.** Two objections had held the fix back. It stores a change before its block, but so does every member that learns of a change from its peers. And the commands that read a stopped member would write, but they open its disk through an overlay.

**Tests.** `TestWipedMemberStoresBothCopiesOfTheMembershipChanges` and `TestFirstSyncStoresTheMembershipChangesOfTheTrustRoot`. The crash tests again open every disk with the genesis as its trust root, also a wiped member's.
