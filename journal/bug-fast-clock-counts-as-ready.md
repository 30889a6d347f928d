# A member whose clock is 3 to 5 s ahead is ready but cannot vote

Found by a model that tested the runbooks. Open: time ran out before a fix was attempted.

**Cause.** Health allows a block age of 5 s, and voting 3 s.

**Test.** `test/cases/runbooks/fast_clock_counts_as_ready.py`, and the expected failure `TestMemberWithAFastClockIsNotReady`.
