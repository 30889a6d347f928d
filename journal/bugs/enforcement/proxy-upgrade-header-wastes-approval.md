# An invalid `Upgrade` header used up an approval

**Found by** a model that tested the connectors.

**Symptom.** A request with a non-ASCII `Upgrade` header got 502 after its redemption, and was not forwarded.

**Cause.** `httputil.ReverseProxy` validates that header before the rewrite that drops it.

**Fix.** The proxy removes the header first.

**Test.** `TestProxyPassesOnlyTheApprovedQuery`.
