# After a network outage, a client waits for TCP's retransmission

**Found by** a model that recorded histories, with the case `test/cases/record/client_waits_for_tcp_retransmission`. It broke the bound of 5 s on a wait.

**Symptom.** After 15 s of dropped packets, a client got no answer for 11.5 s more. No call failed, and no answer was wrong.

**Cause.** The client had one connection to each member, and closed a silent one only after 35 s. Until then it waited for TCP, whose timeout doubles. `263f522` has the same settings.

**Fix.** After 3 s without an answer to a probe, the client tests a new connection, and closes the old one if the new one answers first. While other members serve its calls it waits 10 s more,
because the [handshakes](light-clients-collapse-beside-liars.md) of a thousand clients can keep a slow council slow.

**Tests.** `TestClientReplacesSilentConnectionsAfterAnOutage` and `TestClientKeepsTheConnectionOfASlowMember`.
