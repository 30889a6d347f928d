# A long halt filled the accept queues of paused members

**Found by** a model that tested the fixes of the confirmation.

**Symptom.** After 11 of 31 members had been paused for 120 s, the first decision took 14 to 26 s on 3 or 4 cores. 263f522 took 1.9 s.

**Cause.** A member without a confirmation started another query of each silent peer every second. The paused peer's kernel queued every connection, and a member accepts 200 a second.

**First fix.** Once a poll has failed, a member starts no query of a peer while one is open, unless that peer reconnects.

| 31 members on 4 cores, paused for 120 s; two runs | Queue of a paused member | First decision |
|---|---|---|
| Before | 2,530 | 6.2 and 10.4 s |
| After | 900 | 2.7 and 3.2 s |

**Second fix.** Redials and queries still add 6 or 7 connections a second, and no slower rate helps in a pause that is long enough. But their dialers have closed nearly all of them.
On Linux the member now asks the kernel for that, and closes such a connection without a handshake, for a twentieth of its cost. So a full queue fits in the burst.
The API port had the same fault, by reading, with 500 handshakes a second, and has the same fix.

| 31 members on 3 cores, paused for 580 s; one run | Queue of a paused member | First decision |
|---|---|---|
| Before | 3,540 | 31.1 s |
| After | 3,520 | 2.8 s |

**Cost.** One system call for each new connection.

**Tests.** `TestLongHaltKeepsOneQueryOpenToASilentMember`, `TestOnlyOpenConnectionsWaitForTheHandshakeRate`, `TestClosedConnectionGetsNoHandshake`, and the case `trust/halt_fills_accept_queues`.
