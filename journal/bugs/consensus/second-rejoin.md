# An observer sometimes rejoined twice

**Found by** a model that repeated the command-line tests on a busy machine.

**Symptom.** The ceremony script failed about once in 40 runs: the log had a second rejoin, and the council an extra epoch change.

**Cause.** Between the commit of its rejoin and the sync of that seal, the member is still an observer. A heartbeat in that interval asked again, for
the new epoch.

**Fix.** `MakeRejoin` returns nothing once the log holds this process's rejoin.

**Test.** The transcript `rollback.txt`, whose status in that interval had included "asks to rejoin".
