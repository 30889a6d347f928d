# `--expect-file` gave the command no copy for a key such as `image-sha256`

Found by a model that tested the commands. The approval was used, and the variable with the path was unset.

**Cause.** The filter for names that a requester chooses was also applied to these, which the device's operator chooses.

**Fix.** Every key gets a variable, in upper case and with `_` for other characters than letters and digits. Two keys with one variable are a usage error.

**Test.** `TestExecExportsCopyOfEveryExpectedFile` in `test/enforcement`.
