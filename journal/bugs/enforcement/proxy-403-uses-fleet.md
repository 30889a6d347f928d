# The proxy answered 403 for a valid fleet approval, and redeemed it

A model that tested the clients found it. With f + 1 members a second behind, 13 of 15 requests with a body got `approval_expired`, and their retry 409. The service was never called.

**Cause.** A member reports a fleet that it does not hold as expired, also if it does not hold it yet. The proxy took that as permanent, and sent a real redemption to log the attempt.

**Fix.** The proxy believes an expiry only if a certified header is later than the use window. Otherwise it goes on to the ordinary redemption. A member also gives that dry-run answer only from a block that is dated after the call, which takes up to 850 ms in an idle council. That covers `client.DryRun` and released proxies, as far as the clocks agree.

**Tests.** `TestLaggingMembersDoNotMakeTheProxyUseAFleetApproval`, `TestDryRunWaitsForAFleetApprovalThatTheMemberLacks`.
