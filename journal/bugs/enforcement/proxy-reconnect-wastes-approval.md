# `proxy` can use an approval and then fail to reconnect

**Found by** a model that tested the fixes of enforcement.

**Symptom.** After a redemption of over 1 s, a service that accepts one connection at a time refused the second. This is a regression.

**Cause.** The proxy closes its first connection and dials only once.

**Fix.** `reopenConnection` retries for 10 s. No request has been sent by then, so none is repeated. A service that stays down gives 502 that much later.

**Test.** `TestRefusedReconnectionIsRetried` in `enforce`.
