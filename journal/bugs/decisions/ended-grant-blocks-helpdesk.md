# An ended grant kept the help desk from a principal's keys

A model that tested the release found it. After one shift as a responder, an engineer's lost key could not be replaced.

**Cause.** Every grant counted, whatever its period.

**Fix.** From rules version 6, one that has ended by the block's time does not. A time lag does not end it, since a lag can be undone.

**Test.** `TestEndedGrantDoesNotLimitTheHelpdesk`.
