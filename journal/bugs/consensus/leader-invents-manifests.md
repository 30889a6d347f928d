# A leader invented manifests, which halted the council or filled every member's memory

Models that tested the fifth release found it on real processes with one Byzantine leader, and a model that reviewed the design confirmed it in the simulator. It showed in three ways:

- After 32 cuts with invented manifests, or one with the sequence 2^64 − 1, no honest origin got a QC again. Nobody complained, and no request was decided.
- An honest member passed on a manifest that the leader had invented for it, and its peers penalized it for the forgery in the batch.
- Every honest member grew by 23 MiB a second.

**Cause.** A manifest has no signature, and a member took one from any peer if a cut named it. It then counted against its origin's limits, and only a committed entry with a higher sequence freed it.
The reply to a manifest request could be a bare manifest, which looked like its origin's request for an acknowledgement.

**Fix.** A member takes a manifest only from its origin within the limits, or with a valid QC, and replies only with QCs. A member that lacks a manifest now needs its QC in order to build, and otherwise fetches the block.

**Tests.** `TestInventedManifestsDoNotStopAcknowledgements`, `TestMemberPassesOnNoManifestThatTheLeaderHasInventedForIt` and `TestManifestsWithoutAQCStayWithinTheLaneLimits`.
