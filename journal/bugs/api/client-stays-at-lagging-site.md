# A gateway tried each member of a site that forwarded late

Repeated runs found it: `TestLateForwardersDelayNoCallForLongOnSlowCouncil` exceeded its limit of 1 s in 7 of 298, once the client had pings. Before that, 48 runs reached 977 ms.

**Cause.** A silent or penalized member made its site suspect, and a lagging one did not. The client went to the next member of the same site, and each took over 200 ms to show its lag.
No newer call succeeded meanwhile, so the waiting ones got no free copy.

**Fix.** A lagging member makes its site suspect too.

**Tests.** That test, unchanged, had a longest wait of 815 ms in 250 runs. The unit test [went with the rule](../../changed-tests.md#every-test-of-the-fourth-release-that-is-gone).
