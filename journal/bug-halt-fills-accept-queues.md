# A long halt filled the accept queues of paused members

**Found by** a model that tested the fixes of the confirmation.

**Symptom.** After 11 of 31 members had been paused for 120 s, the first decision took 14 to 26 s on 3 or 4 cores. 263f522 took 1.9 s.

**Cause.** A member without a confirmation started another query of each silent peer every second. The paused peer's kernel queued every connection, and a member accepts 200 a second.

**Fix.** Once a poll has failed, a member starts no query of a peer while one is open, unless that peer reconnects.

| 31 members on 4 cores, paused for 120 s; two runs | Queue of a paused member | First decision |
|---|---|---|
| Before | 2,530 | 6.2 and 10.4 s |
| After | 900 | 2.7 and 3.2 s |

**What remains.** The queues still grow by 7 connections a second. By calculation they are full after nine minutes, and then take 19 s to drain. Such a pause has not been run.

**Test.** `TestLongHaltKeepsOneQueryOpenToASilentMember`, and the case `trust/halt_fills_accept_queues`.
