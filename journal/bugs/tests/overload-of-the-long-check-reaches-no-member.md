# The overload of the 20-minute check reached no member

A model that read the logs of a run without a violation found it: all eight machines of the overload reported `certified_count=0`, while other calls were answered.

**Cause.** The clients of the overload were idle until it began, and still had the genesis membership. A client asks f + 1 members about one change at a time, and the 5 s of the overload did not suffice for 54.
The checker did not notice, because the overload overlapped more than f faults, and it then skipped the test of whether the overload is in the log.

**Fix.** These clients follow the membership until the overload begins. The checker requires the overload in the log whenever the council decided in its first half.

**Test.** `TestOverloadMustReachACouncilThatDecidesBesideTooManyFaults` failed without the change to the checker. In the next long run, the overload got 105,000 certificates.
