# `policy check` passed a policy under which every request was too costly

A model that tested durability and upgrades found it. With 2,000 conditional permits for one action, the first release approved a request. After the upgrade each was refused as `too_large`, although the runbook's check had passed.

**Cause.** The check estimated the proposal of the policy, and no request under it.

**Fix.** It estimates a request with ordinary names for each distinct scope of the permits, by the council's own function. The commands that install a policy refuse the same. It does not estimate registered attributes or a context, which can make single requests too costly.

The tester's script created its council with that policy, which `init` now refuses. It accepts that refusal if `policy check` fails too.

**Tests.** `TestPolicyCostProblemPredictsTheDenialOfRequests`.
