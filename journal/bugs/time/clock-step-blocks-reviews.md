# A step of the members' wall clocks blocked every uncertified read

A model that tested durability stepped all clocks by 10 s. Consensus ignored the step, but the API compared the tip with the wall clock, so `review` and `pending`
exited 4 until a restart. A step back would have renewed expired read tokens.

The replica's status now carries its clock, and the API takes its times from `Backend.GetTimes`: for the tip's age, the expiry of approvals, admission, tokens and
the clock in `GetStatus`. A token is also accepted by a wall clock that has stepped forward, so that `status` works in a halt after a slow clock was corrected.

Tests: `TestUnconfirmedClockStepBlocksNoRead`, `TestClockStepBackRenewsNoToken`, `TestTimesIgnoreUnconfirmedClockStep`.
