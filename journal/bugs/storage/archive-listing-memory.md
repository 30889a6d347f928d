# One response of the archive exhausted a member's memory

**Found by** a model that tested faults reported for comparable systems.

**Symptom.** A listing with an endless key took a member to 2 GiB within 10 s.

**Cause.** The S3 library decodes a successful response without a limit.

**Fix.** The archive's transport limits every body to 4 MiB, except that of a range request, which is streamed. It also refuses a response that starts
at another offset than the one requested: a server that ignored ranges made intact objects look damaged.

**Test.** `TestListingIsBounded` and `TestServerThatIgnoresRangesIsNotDamage`.
