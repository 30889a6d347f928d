# The console misstates statuses, and has its secret in the address

**Found by** a model that tested the console in a browser.

**Symptom.** Fourteen faults. A copied address lets another user of the machine read as the auditor. Blocked, revoked and frozen requests have a wrong
status. Searches miss escaped values and a fleet's use. Lists report a lost quorum for 25 s after its return.

**Cause.** Several, mainly status rules of the console's own.

**Fix.** Open. The members' progress reports now cover freezes, leases and uncounted reviews, but nobody has checked those three faults in a browser.

**Test.** None.
