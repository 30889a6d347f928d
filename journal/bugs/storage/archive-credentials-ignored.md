# Unusable archive credentials became anonymous requests

A model that tested the audit commands found it (`test/cases/auditing/archive_credentials_ignored`). With a malformed or missing credentials file, an unknown profile or half of a key pair, the only error was the bucket's "Access Denied".

**Cause.** The S3 library's chain of providers drops their errors.

**Fix.** `credentialProvider` fails each request if the environment names credentials that are unusable. `Open` still succeeds, so a member keeps voting.
Each pass of the archiver checks the credentials, so the member logs the reason before its first segment is sealed. If nothing is named, requests stay anonymous,
which a public archive needs, and a 401 or 403 says why they were. The INI parser quotes the line of a syntax error, which may hold the secret key, so that part is cut off.

**Test.** `TestUnusableCredentialsAreReported`, `TestArchiverReportsCredentialsBeforeFirstUpload`.

**Cost.** A reader of a public archive must unset variables that name unusable credentials.
