# A truncated error response was logged as `failed`

**Found by** a model that put the proxy before a service that cut its responses short.

**Symptom.** A 500 with 2 of its 20 bytes allowed a further attempt, although the manual leaves an incomplete response `unreported`. `Middleware` did the same for a body below its `Content-Length`.

**Cause.** The proxy reported a failure at the header, so that the result was logged before the client could retry.

**Fix.** Both report only a complete response. If the approval allows attempts, the proxy reads up to 64 KiB of the body before it sends the header, within the same 2 s.

**Costs.** A client that retries at the header of a longer or slower error response can get 409 until the result is logged.

**Test.** `TestHTTPCallIsRepeatedOnlyAfterAKnownFailure`.
