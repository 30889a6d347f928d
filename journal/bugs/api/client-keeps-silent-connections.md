# After a network outage, a client waits for TCP's retransmission

**Open. Found by** a model that recorded histories, with the case `test/cases/record/client_waits_for_tcp_retransmission`. It breaks the bound of 5 s on a wait.

**Symptom.** After 15 s of dropped packets, a client got no answer for 11.5 s more. No call failed, and no answer was wrong.

**Cause.** The client has one connection to each member, and closes a silent one only after 35 s. Until then it waits for TCP, whose timeout doubles. `263f522` has the same settings.

**No fix has been tried.** The client could dial again once a ping has had no answer for 3 s. That needs a test with a thousand clients, whose [handshakes](light-clients-collapse-beside-liars.md) can keep a slow council slow.

**Test.** `TestClientReplacesSilentConnectionsAfterAnOutage` is an expected failure.
