# A usage error printed no JSON if the bad flag came before `--json`

Found by a model that tested the connectors and commands.

- **Symptom.** `get --id 1234 --json` left standard output empty.
- **Cause.** The parser stops at its first error.
- **Fix.** For a usage error, `reportError` looks for `--json` in the arguments before `--`.
- **Test.** `TestScripts/usage_json`.
