# Notifications of break-glass were lost, or false

**Found by** models that tested the release's connectors.

**Symptom.** A use that was acknowledged late during an outage of the receiver was never posted as overdue. A fast clock posted a timely one as overdue. A use just before a shift never reached the next person on call.

**Cause.** The warning came from the list of open uses and the local clock. Only pending requests were looked for behind the cursor.

**Fix.** The cursor keeps the deadline of each posted use. After it, the use's history decides, by the council's time. A key that is no auditor's lists the open uses every minute, and posts those that it has not posted.

**Costs.** Such a notifier posts the open uses once more after its upgrade, with the same `webhook-id`.

**Tests.** `internal/notify/overdue_test.go`.
