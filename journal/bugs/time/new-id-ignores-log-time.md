# The council refused every ID from `new-id` in a log that was ahead

**Found by** a model that tested durability.

**Symptom.** With the log over 5 minutes ahead of the machine's clock, a script that saved its ID first could make no request.

**Cause.** `new-id` used the local clock, while the other commands take the council's time.

**Fix.** With `--council` or `BULWARK_COUNCIL`, it takes the council's time. Without an answer it warns and uses the local clock, so that a script still gets an ID in an outage.

**Costs.** One connection, and up to 3 s in an outage.

**Tests.** `TestScripts/new_id_log_ahead`.
