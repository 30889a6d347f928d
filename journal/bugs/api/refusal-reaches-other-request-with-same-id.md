# The refusal of one request was also given to another with the same ID

A model that tested the fifth release suspected it from reading. It was shown in a unit test only.

**Cause.** The pool holds one request for each principal and ID, and a second one waits for the same entry. When the pool refused the first, as after the suspension of its key, every waiter got that final refusal.
A retry that was signed with another key was then reported as `REVOKED`, although another member could still order it.

**Fix.** A waiter whose signature differs from the refused request's gets `NOT_READY`, so its client submits it again.

**Test.** `TestRefusalIsFinalOnlyForTheRequestThatThePoolHeld`.
