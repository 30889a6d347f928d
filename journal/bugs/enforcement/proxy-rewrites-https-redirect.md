# `proxy` turned a redirect to HTTPS into a redirect to itself

**Found by** a model that read the fixes of enforcement.

**Symptom.** With `--upstream http://host`, `Location: https://host/jobs` became `/jobs`.

**Cause.** `rewriteLocation` did not compare the scheme.

**Fix.** It leaves such a location unchanged.

**Test.** `TestRedirectToHTTPSIsNotRewritten` in `enforce`.
