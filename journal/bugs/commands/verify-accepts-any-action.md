# `verify` without `--action` accepts an approval of any action

**Found by** a model that collected the manual's caveats. It is open.

**Symptom.** `bulwark verify CERT && act` acts on any valid approval. The command only warns.

**Cause.** Both flags are optional in the documented command line, and scripts rely on exit code 0 for that form to check a certificate that they have just received.

**Options.** Any fix changes the exit code of exactly that command line. Requiring the flags, or a new `--any-action`, breaks the harmless scripts along with the harmful ones, and `verify` is one of the three commands that every release has kept working. Deciding by whether the output is a terminal would give one script two meanings. The form stays until a release may break it.

**Tests.** `TestVerifyWithoutAnActionAcceptsNoApproval`, an expected failure.
