# Members that were cut off reported no conviction, and old roles

Models that tested the promises and the connectors each got an empty `evidence list` from f + 1 isolated members. `ListEvidence` and `GetIdentity`
required only the state `voting`, which such a member keeps.

Both now need a recent block and wait for the voted ones, like the other uncertified answers. The commands use `GetIdentity` to find a key's owner, which never
changes, so `omit_roles` and `Client.GetKeyOwner` keep that working in a halt.

Cost: `evidence list` exits 4 while the council is halted. The audit commands still read its evidence entries.

Tests: `TestMemberWithoutRecentBlockListsNoEvidence`, `TestMemberWithoutRecentBlockReportsKeyOwnerButNoRoles`.
