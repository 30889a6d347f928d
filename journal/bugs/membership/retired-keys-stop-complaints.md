# Heartbeats under retired transport keys stopped a member's complaints until its restart

A model that tested recorded runs found it: the case `test/cases/record/retired_keys_stop_complaints` kept a mute leader for 40 s, with three honest members of four.

**Cause.** A member does not blame its leader while it lacks a height that f + 1 peers reported. It sampled that height again only once it had reached it.
A member that had missed a rotation took heartbeats with the height 2^40 under the retired keys. Peers that lost a reported height had the same effect.

**Fix.** The sample falls to what f + 1 live peers report now. That needs no knowledge of epochs or keys, so it covers both causes.
It also covers a lost height that cannot commit again because some honest members are alone in a later view. While f + 1 live peers report a height, an honest one has its commit QC, which a member accepts from any view.

**The same mistake elsewhere.**

| State of a peer | Result |
|---|---|
| The usual round trip, which rises by 4 ms an hour | Forged short ones, or peers that moved, left the member slow and unfit to lead. The baseline now restarts with each transport key. |
| The last heartbeat; the claimed height of a QC request; penalties | Replaced by the next heartbeat, or expire within 3 s. |
| The highest watermark | `DropUnusableStatements` verifies it in each epoch. |
| Clock samples | They last for one round of 1 s. |
| A recovery reply that waits for the confirmation of the membership | It counted for the ID's next holder, and is now [bound to its key](retired-keys-hide-rollback.md). |

**Tests.** `TestHeightThatPeersNoLongerReportStopsNoTimer` and `TestRoundTripsUnderRetiredKeysMakeNoMemberSlow`. The case and its control pass.
