# Faulty members took the turns of a refused call

**Found by** a model's review of the request path, and then in `BenchmarkBattery/withhold-colluders-6000/light`: a call with two refusals reached an honest member's pool after 4.5 s.

**Cause.** A call that any member had refused was a retry everywhere after 1 s, and so was every late call of its principal at that member for 10 s. Retries went to one member at a time, 1 s after the call's last sending to any member.
Their trials were up to 4 s apart, and alternated between the two best members. Faulty members could refuse a call, and then take each of those turns.

**Fix.** A refusal starts a backoff at that member alone. A call is a retry only at a member that has itself been overloaded or missing, or after 5 s. Trials go to every member in turn, and a member's wait for the others' turns ends 2.5 s after its overload.

**Cost.** A client whose principal all members refuse sends each one copy a second, where it sent one in 4 s in all.

**Tests.** `TestRefusedCallReturnsToItsMemberAfterABackoff`, `TestRetryReachesTheHonestMemberSoonAfterItsOverload`, `TestEveryOverloadedMemberGetsATrial`.
