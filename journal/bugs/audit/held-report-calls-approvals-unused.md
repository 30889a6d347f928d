# A report on held segments called approvals unused whose use may be deleted

**Found by** a model that read the code, as a lead.

**Symptom.** A row stood as of the end of its run of held segments, and nothing in it said so. On real members, 1,799 of the last 2,000 rows before a hole were still open there.

**Cause.** The run's last block takes the place of the tip, where an open row is really open. A time discontinuity of today's state also made such rows `expired`.

**Fix.** A row that is open at the end of a run is `incomplete`. Its use is `unknown` in place of `unused`, its lease or freeze has no state, and the table shows a pending outcome as unknown.

**Tests.** `TestReportCallsNoApprovalUnusedWhoseUseMayBeDeleted`.
