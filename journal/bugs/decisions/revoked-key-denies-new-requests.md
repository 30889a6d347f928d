# A faulty member with a revoked key had its owner's requests denied

A model that checked a record of requests against the promises found it. The member signed a copy of each request with the old key, and forwarded it first. The client got a certified `key_inactive` for a request that its active key had signed.

**Cause.** Only the API refused a revoked key. A block could hold the request, and its denial was final for the principal and ID.

**Fix.** Under version 4 a request of a suspended or revoked key is invalid in a block while its principal can sign with another. Before the switch, members admit no such request of a revoked key, which leaves only a faulty leader. Keeping the denial under an ID of its own would have changed the log's index and every client.

Cost: such a request of a suspended key is now refused, with exit code 1, and leaves no entry. Until [version 5](../../final-refusals.md), a faulty member that held the request could have it approved if the key was resumed within 5 minutes. A principal who cannot sign at all still gets logged denials.

**Tests.** `TestInactiveKeyCannotUseTheIDOfAnActiveOne`, `TestMemberRefusesARevokedKeyUnderRules3`.
