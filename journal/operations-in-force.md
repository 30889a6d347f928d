# Listing leases and freezes

**Problem.** Only its own approval showed whether a lease or a freeze was in force, so an engineer could not tell what blocked a resource.

Members list both from their state, in pages on which a quorum agrees. Searching the log was rejected, since a lease can be inherited or weeks old.
Every principal may list them: they bind everybody, and a dry run already names a lease's holder.

The state does not record who started a freeze. Adding that would change the snapshot and the inherited rows, so the command reads the approval instead, if its user may.

**Limit.** A page needs identical answers from a quorum. That was not measured while leases change many times a second.

**Tests.** `TestListOfLeasesSpansPagesAndOmitsExpiredOnes` and `TestScripts/operations_in_force`.
