# The two verifiers disagree on unusual forms of `council.json`

**Found by** a model that tested the clients.

**Symptom.** Go accepts keys in another case, a missing member ID and UTF-16. TypeScript accepts repeated keys and flags. They agree on every
certificate.

**Cause.** Each relies on the defaults of its JSON parser.

**Fix.** Go compares the file's keys and types with those of its own encoding. TypeScript decodes UTF-16, and refuses repeated keys and repeated or empty flags.

**Tests.** `TestCouncilFileWithAKeyInAnotherCaseIsRefused`, and "forms of the council file and of the flags", which runs both verifiers.
