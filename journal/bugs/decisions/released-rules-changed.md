# Rules version 5 changed after its release

A review of the differences from the fifth release found it, and a model that tested the upgrade showed it: a council that had overridden an inherited attribute no longer replayed.

**Cause.** Five changes were made under version 5 while it seemed unreleased: the check of inherited attributes, its two waivers, the time lead, the limit on a future ID's delay, and the cost of a small fleet.

**Fix.** They belong to version 6.

**Test.** `TestRules4And5DecideAsTheyDid` compares seeded histories with digests from the release's code. `test/upgrade` runs that release's program, and opens a council, a mirror and cursors that it wrote.
