# A stopping member answered waiting calls with an empty status 200

- **Found by** a model that tested the core: `test/cases/record/stopping_member_answers_empty_200`.
- **Symptom.** Readers of `/log/checkpoint` got a complete response with no body while the member stopped.
- **Cause.** A call that was cancelled while it waited for its connection's budget wrote nothing, so `net/http` sent its default status.
- **Fix.** It is refused with `NOT_READY`.
- **Test.** `TestCallCancelledWhileWaitingForItsBudgetIsRefused`.
- **The same mistake elsewhere.** A handler's write also waits for a budget, and its cancellation left a complete response with an empty or partial body. Such a response is now aborted
  (`TestResponseCancelledWhileWaitingForItsBudgetIsAborted`). This was found by reading.
- **Cost.** The metric of refusals also counts the calls that their clients abandon during that wait.
