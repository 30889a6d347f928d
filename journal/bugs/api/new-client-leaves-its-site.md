# A new client left its site whenever the council took over 100 ms

**Found by** runs of `steady-light --redeem 0.9` on slow hosts, in which a fifth to a half of the calls went to a member at another site. `BenchmarkSlowHosts/slow-council` reproduced it with 33%.

**Wrong guess.** I took it for the noise of the latency, and judged a copy by the usual latency instead of the lowest. That left 32%. A log of every penalty then showed that 87% came from a client's first two calls.

**Cause.** A new client sends a copy after 100 ms without a report. It penalizes the first member if the success follows the copy by three quarters of the council's lowest latency, which was still zero.
Such a call gives no sample either, so the second went the same way. Two penalties count against the whole site for 10 s.

**Fix.** Without a sample, only a call that a report has shown to be overdue gives a penalty. The margin of 10 ms no longer keeps a client away from its own site. [slow-origins.md](../../slow-origins.md#calls-to-another-site) has the figures.

**Cost.** A new client whose member withholds its calls can need three calls to leave it, instead of one. Each has its copy as before.

**Tests.** `TestFirstCallPenalizesItsMemberOnlyIfAReportHasShownItOverdue`, and "away from its site" in `TestSwitchingRule`.
