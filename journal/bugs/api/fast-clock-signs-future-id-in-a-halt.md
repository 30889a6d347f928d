# In a halt, a client with a wrong clock signed a future ID, or reported a refusal

**Found by** a model that checked a record of clients' requests against the promises.

**Symptom.** A client that was 10 minutes fast started while the quorum was lost. 14 of 16 calls ended with `ErrFutureID`. A read whose timeout ended during the correction reported its token as refused.

**Cause.** Two timers of one second raced: one ended the wait for a header, and the other would have applied the members' reported times. A failed correction returned the earlier refusal.

**Fix.** The first timer applies those times too. A read that ends in this way has an unknown outcome, with the refusal as its hint.

**Limit.** If the first `CheckClock` comes over a second after the connection to a halted council, no times have been collected, and the clock stays as it is until a refusal.

**Tests.** `TestFastClockSignsNoFutureIDDuringAHalt` and `TestReadThatTimesOutBeforeItsClockIsCorrectedIsNotRefused`.
