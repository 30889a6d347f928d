# Honest members approved a request that the client had reported as refused

Found by a model that tested the documented limits.

- **Symptom.** One copy of a request from an unregistered key was delayed until after the registration. The command exited 1 without an ID, and the log had an approval.
- **Cause.** The client took f + 1 refusals as final, although their cause could end while another member held a copy.
- **Fix.** A call counts the copies that it wrote and that were not refused. For `UNKNOWN_PRINCIPAL`, `REVOKED`, `TOO_LARGE` and an ID from the future, `confirmRefusal` waits up to 5 s for that count to reach zero. Otherwise the outcome is unknown, with the refusal as the hint. A refusal also names the ID.
- **Test.** `TestRefusalIsUnknownOutcomeWhileMemberHoldsCopy`; `TestStoppedMemberDoesNotPreventRefusal` covers a copy that was never sent.
- **Cost.** If a member that got a copy hangs, these refusals become exit 4 after 5 s.
- **Fixed later, by [final refusals](../../final-refusals.md).** A faulty member could refuse a request, keep it, and submit it once the cause has ended, within 5 minutes of the ID's time. `TestFaultyMemberCannotOrderRefusedRequest` was an expected failure. A rule that refuses an ID older than its key's registration was considered and not built: it needs that time for every key in the state, and does not cover a fast clock, a future ID or a policy change.
- **Failed attempt.** Reporting every such refusal as an unknown outcome closes the gap, and was built in `confirmRefusal`. An unregistered or revoked key then gets exit 4 instead of the documented exit 1, with or without a fault, so a script that retries on 4 never ends. It failed `TestBadRequestIsRefusedOnceEnoughMembersAgree`, `TestClockStepIsCorrected`, the scripts `principals` and `bad_input` and others, and was undone. No definite refusal can be safe in the client alone: to a member, the kept bytes are the principal's own retry.
- **Changed test.** `TestPromises` counted that outcome as a missing answer, and failed at random. Its recorder now checks a submission that ends with `ErrUnrefusedCopy` as its refusal, and requires a fault, an overload or a membership change during the call (`TestUnknownOutcomeOfRefusedRequestNeedsFault`).

**Case.** The original delays the copy for member 0, which the client no longer always asks, so about half of its runs end in a set-up error. The copy in `test/cases/trust` delays the first submission to any member, with the same check. It failed 3 of 3 runs on 263f522, and passes 8 of 8.
