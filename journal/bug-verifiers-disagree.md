# The two verifiers disagree on unusual forms of `council.json`

**Found by** a model that tested the clients.

**Symptom.** Go accepts keys in another case, a missing member ID and UTF-16. TypeScript accepts repeated keys and flags. They agree on every
certificate.

**Cause.** Each relies on the defaults of its JSON parser.

**Fix.** Open, and not attempted. Require exact keys in Go, and add UTF-16 and a check for repeats to TypeScript.

**Test.** `TestCouncilFileWithAKeyInAnotherCaseIsRefused`, an expected failure.
