# The proxy's `curl` recipe failed after 21 membership changes

**Found by** a model that tested the connectors (`enforcement/curl_recipe_fails_after_changes`).

**Symptom.** `Argument list too long`, for a requester with an old `council.json`.

**Cause.** Each change of 31 members adds 4.7 kB to the certificate, and the recipe passed it in one argument, which Linux limits to 128 KiB.

**Fix.** It pipes the header to `curl -H @-`.

**Costs.** None.

**Test.** `TestCurlRecipeOfTheProxySendsALargeCertificate`.
