# `--out /dev/stdout >FILE 2>&1` exited 0 with a damaged certificate

**Found by** a model that tested the connectors.

**Symptom.** The file held the certificate and the report.

**Cause.** The report goes to standard error, which was the same file.

**Fix.** The commands that save a certificate or a proof exit 1, before they submit anything, if both streams are one file or pipe. Omitting the report would have left the warnings and errors in the file.

**Costs.** None.

**Tests.** `TestCertificateOnStandardOutputIsNotMixedWithReport`.
