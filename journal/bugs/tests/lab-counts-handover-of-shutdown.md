# The lab counted its own shutdown as a view change

**Found by** a model that repeated `test/overload`. One run of 60 reported a view change, and its logs showed only the handover after the load.

**Cause.** The lab reads the count after it has stopped the members. A leader that stops hands over, and a member could report that view before its own exit.

**Fix.** The count ends when the shutdown begins. It still covers the load and the recovery, and no test's assertion changed.

**Test.** `TestHandoverDuringShutdownIsNoViewChange`.
