# An approval was reported as expired, and then redeemed

- **Found by** a model that tested the console: `test/cases/tools/console_keeps_expired_after_redemption`.
- **Symptom.** Under a leader whose clock was 1.5 s slow, `get` said `expired`, and a device then redeemed the approval. The console cached that row as final.
- **Cause.** A member judged the expiry by its clock, but a redemption is decided at the time of its block.
- **Fix.** The history takes the expiry from the last block. If only the member's clock has passed it, the read waits for the next block and starts again, with a new check of the reader.
  A search treats such an approval as a candidate for every use.
- **Rejected.** Answering without the wait. An idle council would say `unused` for up to a second after `expires_at`.
- **Test.** `TestHistoryReportsAnExpiryOnlyOnceTheLogHasReachedIt`.
- **Cost.** A read just after an expiry waits up to a second in an idle council, plus the lag of the leader's clock.
