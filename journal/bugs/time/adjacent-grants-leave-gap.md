# A role was missing between two adjacent grants

A model that tested the release found it. At the bound between two shifts, reads were refused and notifications were lost until the next block.

**Cause.** Each grant had to contain both the block's time and the member's. The first had ended by one, and the second had not started by the other.

**Fix.** A role is held if some grant contains each time. That applies to readers under every rules version, and to decisions during a time lag from version 6.

**Test.** `TestRoleLastsThroughTheBoundOfAdjacentGrants`.
