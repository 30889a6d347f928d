# `proxy` reports success while the end of an upload is unsent

**Found by** a model that tested the fixes of enforcement.

**Symptom.** After an early 202, a service that sent a stray byte or closed read only a part of the body.

**Cause.** The proxy counts the body as delivered once it is in the socket's send buffer.

**Fix.** A success ends only once the service's host has acknowledged every byte, which `SIOCOUTQ` shows.

**Limits.** Only Linux reads the send queue. TCP cannot show that the service read what its host acknowledged.

**Test.** `TestUnacknowledgedBodyIsNoSuccess` in `enforce`.
