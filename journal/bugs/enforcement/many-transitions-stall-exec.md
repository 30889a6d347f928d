# After many membership changes, `exec` times out and wastes its approval

**Found by** a model that tested the promises.

**How it showed.** With a file that was 31 changes old and a round trip of 160 ms, each `exec` redeemed its approval, timed out while confirming, and stored nothing.

**Cause.** Each change took its own round of queries, and the redemption did not wait for them.

**Fix.** A member's answer lists all later changes. `trustroot.Reports` keeps it by address, and counts it in the poll of each membership that has this address, so a run of changes takes one round.
A certificate of an unknown membership is not redeemed until the client has followed the changes.

**Failed attempt.** The first version still asked the nearest members before each poll, and the case failed as before.

**Test.** `TestRunOfRotationsIsConfirmedInOneRound`.
