# The proxy wrote to a connection that the service had closed

**Found by** a model that tested the connectors.

**Symptom.** A service that closed idle connections during a redemption caused status 502, with the approval used and no request sent.

**Cause.** The proxy connects before the redemption, and judged that connection only by its age.

**Fix.** It also reads from the connection before it writes, and reconnects unless that read times out.

**Cost.** 2 ms for each proxied request. A close that crosses the request on the network still gives 502, since the service may have acted.

**Test.** `TestConnectionThatTheServerHasClosedIsReplaced`.
