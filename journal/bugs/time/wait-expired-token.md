# A read failed as "expired" after its machine had slept

Found by a model that tested the clients.

- **Symptom.** 17 of 100 waiting commands exited 1 after a pause of over 2 minutes.
- **Cause.** The token was issued before the pause and sent after it. The client repeated an expired read only if its clock had been wrong.
- **Fix.** `runRead` also repeats one that took 30 s or more by the wall clock, with new tokens.
- **Test.** `TestReadIsRepeatedIfTokenExpiresInTransit`.
