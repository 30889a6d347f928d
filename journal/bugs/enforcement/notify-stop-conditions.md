# `notify` stopped without need, or without posting it

**Found by** a model that tested the connectors, and one that tested failover.

**Symptom.** It exited if ssh-agent was unavailable at the renewal of its grant, or if an auditor lost another role. With a damaged cursor it posted nothing.

**Cause.** It retried only outages of the council, required every role that the key had had, and posted only failures after its start.

**Fix.** It retries a signature 60 times, 5 s apart. The cursor of an auditor lists only that role. For a cursor that it cannot open, it posts `notifier.stopped` for up to `--timeout`.

**Test.** `TestNotifierRetriesWhileAgentIsUnavailable`, `TestAuditorContinuesAfterLosingAnotherRole` and `TestDamagedCursorIsPosted`.
