# After a lasting change of the network's routes, no member offered to lead for hours

**Found** by a model that read the code, and confirmed in a unit test.

**How it showed.** If all round trips rose by 40 ms, every member reported itself slow. The council went on deciding, since a slow member can still be elected. But the leadership did not return to the preferred site, and a leader with a slow disk did not hand over.

**Cause.** A member compares its round trips with a baseline that rises by only 4 ms an hour, so that took five hours.

**Fix.** Round trips that have stayed longer for 5 minutes become the baseline, if a quorum reported itself slow after the first half of that time. Members reset at different times, so a rule on the present reports would strand the last ones.
A faster drift for everyone was rejected, because it would give the leadership back to a single site that is still congested. A quorum of slow members has f + 1 honest ones, so Byzantine members cannot cause a reset for one site.

**Test.** `TestLastingChangeOfTheWholeNetworkBecomesUsual`.
