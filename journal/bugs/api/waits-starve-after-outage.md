# After an outage, `Wait` learned a decision minutes late

**Found by** a model that tested the connectors. With 100 waiting calls and a restart of 3 s, decisions arrived 175 s late.

**Cause.** A call that has failed at every member is repeated within a window that all calls share, and which the outage had narrowed to one slot. A repeated long poll held that slot for 25 s.

**Fix.** A repetition asks without waiting. A pending answer makes `Wait` start new long polls, which are first attempts and need no slot. Freeing the slot early was rejected, since the router would need to know which reads wait.

**Test.** `TestEveryWaitLearnsItsDecisionAfterAnOutage`.
