# A new client often sent its first request to another site than `--site`

A model that tested the client's failover saw it. Of 40 runs of `request --site` against four members on one machine, 23 submitted at another site.

**Cause.** The confirmation of the membership connects to every site at once. A member without a finished handshake had a score that was 100 ms worse, so the first member to finish became the preferred one.

**Fix.** In a client's first 100 ms, members at other sites have the same 100 ms in their scores. All 40 runs then submitted at the site.

**Test.** `TestFirstRequestGoesToConfiguredSite`.

**Cost.** If the site hangs, the first request leaves it after 100 ms, as in 263f522. That is within the 240 ms of a cold start.
