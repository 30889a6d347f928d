# One slow or frozen member delayed every read of an audit

**Found by** a model that tested the audit commands.

**Symptom.** A member that waited 8 s before each 404 kept a search running for minutes. A frozen one delayed `prove` by 10 s, and sometimes made it
exit 4.

**Cause.** Members were tried one at a time, and slowness did not lower their rank.

**Fix.** A read also goes to the next member after 1 s, or 10 s for a bulk chunk, and an overtaken member is ranked down. A copy that did not help
doubles the delay, up to eightfold, so that a slow link is not flooded.

Hedging alone left a third of the proofs at 10 s: the others lacked the checkpoint at first, and the next pass waited for the frozen member. A member
that answers is now polled until it has the checkpoint.

**Test.** `TestSlowMemberDelaysOneRead`, in simulated time.
