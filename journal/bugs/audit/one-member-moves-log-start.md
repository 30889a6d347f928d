# One member's unsigned header hung or shortened every audit

A model that tested the release found it. A member that sent `Bulwark-Log-Start` and then a snapshot at one byte in 5 s hung every command. Under a retention, the header with a true snapshot made `replay --full` exit 0 on a part of the log, and stopped every new mirror.

**Cause.** A reader took the highest claim, even with an invalid tip, and asked only the claimant for the proof, without a deadline.

**Fix.** It takes the (f + 1)-th lowest claim that came with a valid tip, and any member may supply the proof. A claim above the lowest must be the start of a segment.
A snapshot has a deadline, and an optional read stops waiting for the last f members. A base that needs nothing of the first segment counts only if no member has an earlier one.

**Options.** The lowest claim would let one member deny a deletion, and so fail every read. The (f + 1)-th highest is as safe as the chosen rule with 3f + 1 answers, but with fewer it hides more of what honest members still hold.
A minimum rate alone does not bound a stream of 1 GiB usefully.

**Tests.** `TestOneMemberCannotMoveTheStartOfTheLog`, `TestEndlessSnapshotDoesNotStallAnAudit`, `TestOneMemberCannotMoveTheBase`.
