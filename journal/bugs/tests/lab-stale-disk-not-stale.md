# On a slow machine, the lab's `stale_disk` restored a disk that was not stale

A model that ran the README's test command on 2 cores found it: `TestCouncilSurvivesEachFault/stale_disk` counted no rejoin.
With four copies of the test and another package on 2 cores, it failed in 11 of 24 runs.

**Cause.** The lab pauses the member and copies its disk at `start_s / 2`, and kills it at `start_s`, which in this test is 0.5 s later. The copy took up to 1.5 s.
The member was then killed before any peer had a newer signature, and rightly voted again without a rejoin. In five of the failures its WAL was the same as the copy.
A fault that was still overdue at the end of the load was not injected at all.

**Fix.** The lab reads the count of signatures from the copy, and kills the member once each peer on its machine has received a higher watermark. It carries out overdue steps after the load has ended.
The members' code is unchanged. A longer interval would have left the dependence on speed, and would not have shown whether the six other failures were rollbacks that a member missed.

**Cost.** The fault, and the steps after it, can start late: by 20 s if the council is halted. There is no wait while another fault is active.

**Test.** The same test, unchanged, passed 24 of 24 runs under the same load. `TestOverdueStaleDiskLosesASignature` failed in 4 of 5 runs without the fix.
