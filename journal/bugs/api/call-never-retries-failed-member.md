# A call never returned to a member that had once failed it

A model that recorded histories found two forms. Single calls went round the frozen members until their timeout, and a backlog drained at 0.4 calls a second beside an idle council.

**Cause.** A failed attempt excluded its member until no other could be asked, and a member that keeps a call can always be asked again. The failed attempt also counted against the free copy.

**Fix.** `expireAttempts` forgets an attempt that failed temporarily, one second after it was sent. A frozen member gets no repeated copy, and leaving it does not depend on earlier attempts.

At first, the expiry also gave shed calls the free copy for a silent member. Light clients then sent 1.27 to 1.31 submissions a request in an overload, against a limit of 1.30.
Without that copy, 56 runs had 1.26 or 1.27.

Reading the code showed a possible panic too. An attempt could be sent again while its answer waited for the call, and so get two. If the first removed the call's last attempt,
the second reached `call.attempts[0]`. An answered attempt is no longer sent again.

**Tests.** `TestCallReturnsToMemberThatOnceFailedIt`, `TestBacklogWithFailedAttemptsLeavesFrozenMembers` and `TestCallWithAnUnverifiedAnswerIsNotSentAgain`.
