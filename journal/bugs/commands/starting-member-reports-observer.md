# A healthy council could say at its start that it was halted

A model that repeated a test of the lab under the race detector on 2 busy cores found it. In one of ten runs a new council "did not start", because a member said
"council is halted: 2 of 4 members are observers", and advised a successor council. All four voted a moment later. Any test of the lab could fail so.

**Cause.** A member without the key that its membership names is an observer, and it first looked for that key in its first `Settle`. A peer that connected before then
got a heartbeat with the state "observer", which counted until the next one. The member's own first status said the same.

**Fix.** A member also selects its key when it enters an epoch, which it does before it has any connection. That costs one lookup for each epoch.

**Test.** `TestStartingMemberIsNoObserver` fails without the fix.
