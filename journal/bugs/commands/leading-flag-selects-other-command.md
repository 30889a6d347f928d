# A boolean flag before `audit verify` selected `verify`

- **Found by** a model that tested the [fix for leading flags](flag-before-command-hides-it.md): `test/cases/tools/leading_flag_selects_other_command`.
- **Symptom.** `bulwark --json audit verify FILE` gave a usage error of `bulwark verify`. The same model saw `audit export` exit 2 for merged output streams, where other commands exit 1.
- **Cause.** Cobra took `audit` as the flag's value, and the arguments were reordered only if it found no command. The export checked its streams in a hook, whose errors count as usage errors.
- **Fix.** The paths of all commands are matched, and the export checks its streams when it runs.
- **Tests.** The script `leading_flags` and `TestCertificateOnStandardOutputIsNotMixedWithReport`.
- **Cost.** None.
