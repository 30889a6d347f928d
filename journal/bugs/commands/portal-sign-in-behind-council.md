# Nobody could sign in at a portal whose clock was behind the council

**Found by** a model that tested the clients.

**How it showed.** With the portal five minutes slow, or the log five minutes ahead, every sign-in failed with "the key has granted only reads".

**Cause.** One client, with a corrected clock, dated the grant, and a second one used it. That one could issue no token for its own time, so no member's refusal ever corrected its clock.

**Fix.** Each challenge makes both clients compare their clocks with the council's, at most once a second. A session whose grant starts after the corrected time ends, so that its owner signs in again.

**Test.** `TestSignInWorksWhateverThePortalsClock`.
