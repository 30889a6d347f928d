# `audit export --out - 2>&1` mixed a message into the export

**Found by** a model that tested the fixes.

**Symptom.** The export ended with the line "The source is complete up to", and the command exited 0.

**Cause.** The [check for merged streams](merged-streams-damage-certificate.md) covered only certificates and proofs.

**Fix.** `audit export` makes the same check if `--out` names standard output.

**Costs.** None. Without `--out` it still accepts merged streams, which a service manager gives to released commands.

**Tests.** `TestCertificateOnStandardOutputIsNotMixedWithReport`.
