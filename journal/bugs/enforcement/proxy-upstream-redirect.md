# The proxy relayed a `Location` with the service's private address

Found by a model that tested the commands. A client that followed it left the proxy.

**Cause.** The service builds URLs from its `Host` header, and no response header was rewritten.

**Fix.** A `Location` or `Content-Location` under `--upstream` becomes a path at the proxy. Sending `X-Forwarded-Host` would have given the service a value that no approval covers.

**Test.** `TestLocationOfServiceBecomesPathOfProxy` in `enforce`.
