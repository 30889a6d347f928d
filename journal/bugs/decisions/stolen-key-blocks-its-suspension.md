# A stolen key kept its owner from suspending it

A model that tested the release found it. A few denied governance requests used up the principal's rate, so the owner's suspension was `capacity_exceeded`. One touch of a passkey did the same to an administrator.

**Cause.** The rate was that of the principal.

**Fix.** From rules version 6 it is that of the key. A cited part is still charged unread, which now delays only the key that cites it.

**Test.** `TestStolenKeyCannotKeepItsOwnerFromSuspendingIt`.
