# `notify` retried on a dead HTTP/2 connection

**Found by** a model that tested the clients.

**Symptom.** After a firewall dropped the connection, no event arrived for minutes, although new connections worked.

**Cause.** A timeout resets only the stream.

**Fix.** It uses HTTP/1.1, where a timeout closes the connection. Events are sent one at a time, so HTTP/2 gained nothing.

**Test.** `TestTimeoutEndsItsConnection`.
