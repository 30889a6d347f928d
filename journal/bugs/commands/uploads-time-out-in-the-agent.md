# The parts of a large proposal timed out in the queue of ssh-agent

**Found by** a model that imported 5,000 principals with a software FIDO key, and confirmed each signature in 9 s.

**How it showed.** The import failed with "no answer from ssh-agent", although every prompt was answered.

**Cause.** Eight parts were signed at once, each with a timeout of a minute, and the agent signs one at a time.

**Fix.** The command signs one part at a time, uploads them concurrently, and stops asking after a failure. With a FIDO key it first says how many touches it needs. They must still fit the 5 minutes for which the proposal's ID is valid.

**Test.** `TestUploadsWaitForEachConfirmation`.
