# The report overwrote a certificate on standard output

**Found by** a model that tested the connectors.

**Symptom.** `--out /dev/stdout > FILE` exited 0 with a damaged file, and `--out -` created a file named `-`.

**Cause.** The certificate and the report were written to the same file through two descriptors.

**Fix.** If `--out` is `-` or names standard output, the certificate or proof goes there, and the report to standard error.
`audit export` writes JSON Lines or CSV there. `keygen` and the commands that write a directory refuse `-`.

**Test.** `TestCertificateOnStandardOutputIsNotMixedWithReport`, and `output_path.txtar` in `internal/cli`.
