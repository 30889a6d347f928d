# After the quorum returned, a client got no answer to any call

A model that recorded histories found it, by freezing some members while it restarted the others.

**Cause.** The probe leaves out members that have failed, so it could start with only frozen ones. In a stall the probe stands for all calls, and nothing sent it to a member that came back.

**Fix.** `extendProbe` sends a running probe to every working member of the pool that lacks it, within 100 ms. That includes members that a membership change adds.

**Test.** `TestProbeReachesMemberThatHasRecovered`, with frozen and with withholding members: 18 and 26 s before, and 1.1 and 1.3 s after an outage of 1 s.
