# Forged heights hid a whole range from a search

**Found by** a model that tested the audit commands.

**Symptom.** A member with retired keys answered both bisections with the same height. `search` and `export` found nothing, and exited 0.

**Cause.** Under retired keys only log sizes and roots are authenticated, but a scan was skipped if its two heights were equal.

**Fix.** `hasBlocksBetween` also compares the log sizes, and a scan over entries without heights is a forgery. Whether a followed range has ended now
depends on the tip alone.

**Test.** `TestEntriesBetweenBoundsOfOneHeightAreNotSkipped`.
