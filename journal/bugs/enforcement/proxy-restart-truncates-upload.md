# SIGTERM ended the proxy in the middle of a redeemed call

Found by a model that tested the connectors. A slow service had two thirds of an image when the proxy exited.

**Cause.** The shutdown waited 30 s in total.

**Fix.** It waits as long as a handler runs, and logs their number. The 30 s apply only to connections without a handler.
A client that blocks one write for 5 minutes counts as disconnected, so that it cannot hold a shutdown forever. A second signal or SIGKILL still aborts a call.

**Test.** `TestProxyShutdownWaitsForCallsButNotForStalledClients` in `internal/cli`.
