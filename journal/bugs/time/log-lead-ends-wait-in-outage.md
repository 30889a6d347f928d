# In a log that was ahead, an outage ended `--wait`

**Found by** a model that recorded clients' requests under faults (`record/log_lead_ends_wait_in_outage`).

**Symptom.** With the log 10 minutes ahead, reads that spanned an outage failed with `read token is expired or not yet valid`.

**Cause.** A client dates its tokens by the log. A member accepted the log's time only within 3 s of a commit, and `EXPIRED` is final.

**Fix.** `checkTokenTime` also accepts a token by the member's council time, which includes the lead and advances during a halt, so the token still expires.

**Test.** `TestTokenDatedByLogThatIsAheadIsValidDuringHalt`.
