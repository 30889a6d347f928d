# A service's 404 or 429 looked like the proxy's own, which leave the approval unused

Found by a model that tested the clients. A client could not tell whether to retry with the same approval.

**Cause.** Nothing marked a relayed response.

**Fix.** The proxy and the middleware set `Bulwark-Redemption-Index` after a redemption. The proxy drops a service's header of that name.

**Test.** `TestResponseNamesItsRedemption` in `enforce`.
