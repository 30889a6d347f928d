# Forged block times ended a report early

**Found by** a model that tested the audit commands.

**Symptom.** With old frames signed again under later times, `report --until` listed 3,262 of 7,849 approvals and exited 0.

**Cause.** The report stopped, and let approvals expire, by the time in a chunk's last header.

**Fix.** The end comes from `findBounds`, which confirms it with an entry, and the scan stops by index. Under retired keys the report takes the time
from entries only.

**Test.** `TestRetiredKeysCannotEndAReportEarly`.
