# Idle connections used up a member's file descriptors

**Found by** a model that tested faults reported for comparable systems.

**Symptom.** With a limit of 4,096 files, 4,200 silent connections made the next sync of the log fail, and the member exited.

**Cause.** The API's bound on connections was a constant, and the metrics port had none.

**Fix.** The API and the proxy take at most half of the descriptors above a reserve of 512, and the metrics port an eighth. That port also has read
and write timeouts.

**Test.** `TestConnectionsLeaveDescriptorsForFiles`.
