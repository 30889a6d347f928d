# A read whose first answers differed hardly ever got equal ones

A model found it with lists of leases, whose times were bimodal: 0.06 s, or the timeout.

**Cause.** The router asked again only as many members as the largest group of equal claims lacked, each after its own backoff. That group described a past state, so no member gave its claim again,
and a quorum was never asked at one moment. Every read that needs equal answers had this: principals, resources, settings, the policy, an identity and dry runs.

**Fix.** Once the claims differ and every member has been asked, `repeatAllAttempts` waits until all are due and asks them together. A faulty member can cause that too, which costs a waiting read one call at each member every 200 ms to 1 s.

**Test.** `TestReadOfAChangingStateAsksAQuorumAgainAtOneMoment`.
