# One broken link made the fault margin wrong

A model that tested durability found it. With a broken link at the leader of 4 members, `status` said `1 more can stop`, and one stop halted the council.
With a bare quorum and a broken link between two followers, it said `no request can be certified` while all were approved.

**Cause.** The margin was the number of ready members minus the quorum, and a negative margin was reported as a halt.

**Fix.** `status`, `doctor` and the console take the margin from the count that [guards a replacement](../membership/replacement-ignores-broken-link.md).
If the margin is negative while a quorum votes and a member is ready, `status` says that none can stop and requests may fail.
Metrics do not say which links are broken, so `bulwark:spare_members` still counts ready members. The alert `BulwarkLinkBroken` names the ends of a broken link.

**Cost.** With broken links the margin is a lower bound. One faulty member that claims to be ready can turn the report of a halt into `requests may fail`, if a quorum votes.

**Test.** `TestBrokenLinksLimitFaultMarginAndReplacement`, `TestStatusReportsNoHaltWhileTheLeaderOfAQuorumCommits`, `TestBrokenLinkLowersFaultMargin` and `deploy/alerts_test.yml` fail without the fix.
