# `put-members` counted a new machine as a voter if it reused an address

A model that tested the operator's tools replaced two of four members by new machines with the same host names. The guard passed, and the council halted for good.

**Cause.** The guard took an unchanged ID and address for a key rotation.

**Fix.** `GetStatus` lists the public keys that a member has loaded, and a member counts only if it holds both proposed keys. A running member needs up to 2 s
to load a rotated key, so the guard repeats a failed check. A refusal therefore takes 10 s, or `--timeout` if that is less.

**Test.** `TestReplacementAtTheSameAddressIsNotAVoter`.
