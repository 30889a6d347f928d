# Two members can be given one address

A model that tested the runbooks noted that `put-members` accepts a descriptor with another member's addresses.
Only one process can answer there, so the other member cannot be dialed and the council tolerates one fault fewer.

**Cause.** A membership needs distinct IDs and keys. Nothing compared the addresses, in a genesis either.

**Fix.** `provision.CheckDistinctAddresses` runs for every new genesis, and in the check of `put-members` and `review --approve`, which `--force` overrides.
It is no rule of the state machine, so logged memberships stay valid. It refuses only a new repetition, so existing ones can be corrected separately.
It compares text, and does not detect two names of one host.

**Not changed.** `put-members` also accepts new keys for a convicted machine. A conviction is of a key, and only that machine could
report that it holds the new one. The runbook says to replace the machine.

**Tests.** `TestMembershipChangeRefusesAddressOfAnotherMember` and `TestGenesisRefusesDuplicateAddress`.
