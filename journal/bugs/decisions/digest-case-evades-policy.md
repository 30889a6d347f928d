# A digest in upper case evaded a `forbid` on that file

**Found by** a model that tested the connectors.

**Symptom.** The council approved the file, and `exec --expect-file` and the proxy accepted it.

**Cause.** Cedar compares strings exactly, but `ExpectDigest` ignored case.

**Fix.** `ExpectDigest` accepts only lower case, and its error says so.

**Cost.** Tools that print upper case need a conversion. The test had expected status 200 for upper case; it now expects 403, and makes its other checks in lower case.

**Test.** `TestProxyPassesOnlyTheApprovedBody`.

**Case.** `commands/expect_file_forms` expected a digest in upper case to be accepted. The copy in `test/cases` gives that file a digest in lower case, and requires that upper case is refused with its cause and leaves the approval unused.
