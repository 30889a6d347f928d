# The WAL of a halted member grew without bound

**Found by** a model that tested durability.

**Symptom.** A halted member writes one sector a second, 390 MB a day. With an uncommitted block in the older file, none of it was reclaimed.

**Cause.** A file was overwritten only once the log store held its blocks.

**Fix.** Once batches without a block have filled a file's size at one stored height, one batch copies the older file's blocks and stops naming that file. No format changed.
Skipping unchanged watermarks was rejected: those writes are how a halted member notices a stalled disk, or a WAL that is readable again.

**Cost.** A halted member rewrites its uncommitted blocks every half hour. After a restart it then resends only its last prepare vote, which can cost a view change.

**Test.** `TestWALOfAHaltedMemberIsBoundedAndKeepsItsLock` crashes at every disk operation.
