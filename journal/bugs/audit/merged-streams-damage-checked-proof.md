# `audit check --out - 2>&1` mixed its report into the proof

**Found by** a model that checked the changelog's exit codes.

**Symptom.** The file had the report after the proof, and the command exited 0.

**Cause.** Each command made the [check for merged streams](merged-streams-damage-certificate.md) itself, and this one did not.

**Fix.** `saveOutput`, which writes every certificate and proof of `--out`, makes the check. Commands that submit a request still make it first too.

**Costs.** `audit prove` refuses after it has fetched the proof, instead of before.

**Tests.** `TestScripts/output_path`.
