# A gateway's 503 was certified as a failure

**Found by** a model that compared the proxy with real gateways.

**Symptom.** Envoy answers 503 when the service closes the connection after it has acted. The proxy logged a failure, and `@attempts` let the action run again.

**Cause.** Only 502 and 504 counted as unknown.

**Fix.** 408, 499, 503 and the unregistered statuses above 511 are unknown too. That holds for `Middleware` as well, whose handler may be a gateway or an `http.TimeoutHandler`.

**Costs.** A service's own 503 no longer allows a further attempt. Headers cannot tell the two apart, and a missing retry is the smaller harm.

**Tests.** `TestHTTPCallIsRepeatedOnlyAfterAKnownFailure`.
