# Light clients send four submissions a request at the start of an overload

The model that wrote [the retry budget](../../client-retries.md#light-clients-in-an-overload) measured it. Clients with 2 calls a second sent 3.9 submissions a request in the first 6 s, against a limit of 1.3.

**Cause.** A late call may be withheld, so a client takes its first one to the whole pool, and then spends its saved tokens. Fewer copies would break the 220 ms in which P7 needs a call to reach an honest member.
The first late call alone makes ten copies for the twelve calls of a client, or 1.83 submissions a request.

**Attempt.** A burst of 4 tokens instead of 20 gave 2.42. Three tests of the 220 ms still passed, but a client that has been idle then lacks the ten tokens for the whole pool, so it was not kept.

**Fix.** A client copies a call only if a member's [load report](../../load-reports.md) shows it to be overdue.

**Test.** `TestStartOfOverloadIsNotAmplifiedByLightClients`.
