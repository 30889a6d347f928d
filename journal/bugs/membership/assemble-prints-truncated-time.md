# `council assemble` printed a `--time` that gave another council ID

**Found by** a model that tested the connectors.

**Symptom.** A site that repeated the command as told got another genesis.

**Cause.** The advice dropped the fraction of a second.

**Fix.** It prints the time in full.

**Test.** The script `assemble_time`.
