# A huge file in place of a state file crashed the commands

**Found by** a model that tested the commands.

**Symptom.** A 4 GiB `council.json`, `mirror.json` or cursor ended in Go's out-of-memory crash.

**Cause.** They were read whole, without a limit.

**Fix.** `codec.ReadFile` refuses a file above 64 MiB, or 1 GiB for an audit's state, before reading it. Keys, rosters and configuration use it too.

**Test.** `TestOversizedFileIsRefused`.
