# A model's review of the request path

A model that wrote none of it read packages `ordering`, `mempool` and `failover`, the selection in `state`, and the new messages. It looked for what one Byzantine member or leader can do.
It found no way to a panic, to unbounded memory, to a vote for an unverified request, to a conviction, or to two honest members building different blocks. It found six attacks on liveness, and showed each by a test before its fix.

| Attack | Effect | Fix | Test |
|---|---|---|---|
| A member lists a copy of a redemption or a revocation with the proof of an unknown membership. No signature covers a proof. | The selection took that copy in place of the genuine one, and the builder refused it. The request was never ordered, and no timer ran against anyone. | A stale input is no candidate. | `TestStaleCopyDoesNotKeepAUseOutOfTheBlock`, `TestStaleCopiesUseNoTurnOfTheirPrincipal` |
| A leader names a manifest with the sequence 0. | The entry counted as one that the member had accepted before, and nobody could build the block. The wait was 3.15 s, against a bound of 1.2. | Only an origin with an accepted entry is exempt from the check. | The attack `cut names a manifest with the sequence 0` |
| A leader pads its cuts with an inherited part of 3 MiB. | Honest relays passed on 173 MB in the simulator, and two conflicting cuts were broadcast. No bound was exceeded at 1 Gbit/s. | A member whose state is loaded ignores a cut with a part. | `TestPaddedCutsAreNotPassedOn` |
| A leader dates a chain of cuts days ahead. | Members built all of them. By reading, every second block then computes the digest of a snapshot on the consensus goroutine. | An untimely block gets no child until the view has a QC at its height or above. | `TestUntimelyBlockGetsNoChildUntilItHasAQC` |
| A member refuses a read for overload, as an honest one with too many calls also does. | The read waited for an invitation, which only submissions get, until its timeout. | The read goes on to the next member. | `TestReadGoesOnAfterARefusalForOverload` |
| A member of the pool refuses for overload a request that the others refuse for good. | The client needed one more refusal from outside its pool, and never asked for it. | A call with a claim waits only once f + 1 members have shed it. | `TestFaultyMemberCannotShedACallThatNeedsAgreement` |

**Rejected.** Building no untimely block at all would also have worked, but the pacemaker learns from the built block that the view is blocked.
Requiring a QC for that very block made a member with a slow clock fetch a child whose QC it already had.

**What held, by reading.** The selection depends on the caches only through the list of inputs to verify, and the cache of headers covers the QC. The builder authenticates each input again.
A load report names no principal, the router verifies nothing, and a report only decides about copies to its own sender.
`FuzzDecode` has a seed for every new message, and `FuzzPeerFrames` mutates them in a running council.
