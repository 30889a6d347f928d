# One `Submit` signed two requests when the local clock was over 5 minutes ahead

Found by a model that read the client against its promises.

- **Symptom.** The first request was refused as expired, and the client signed another. The first ID became valid later, so a faulty member could get a second approval.
- **Cause.** A first message without a header confirmed the clock, and `Submit` signed again after any correction.
- **Fix.** `Submit` signs again only if the first ID is in the past and can never be ordered. After a message without a header, the client asks other members for the time for up to 1 s.
- **Test.** `TestSubmitSignsNoSecondRequestAfterFutureID` and `TestMessageWithoutHeaderDoesNotConfirmClock`.
- **Cost.** The calls that discover a forward step of over 5 minutes are refused. A new client's first request to a stalled council is sent up to 1 s later.
