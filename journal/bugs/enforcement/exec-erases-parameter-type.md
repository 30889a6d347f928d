# A string evaded a rule on a boolean or an integer

**Found by** a model that tested the connectors.

**Symptom.** A `forbid` on `context.force == true` did not match the string `"true"`, and `exec` gave its command the same variable for both.

**Cause.** Cedar's `==` is false between types, and an environment variable has no type.

**Fix.** `exec` refuses such a string before the redemption, unless the device's `--expect-json` names the parameter. Each variable then stands for one value.
Leaving the variable unset was not taken: the approval would be used, and the command would run with a default.

**Cost.** A requester who sent an identifier as the string `"42"` must send the integer.

**Test.** `TestExecRefusesStringThatReadsAsAnotherType`.

**Since then.** From rules version 5 the council [denies such a value](../../context-types.md) in any spelling, for every kind of device.
