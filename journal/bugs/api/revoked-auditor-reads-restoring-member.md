# A read was authorized in a state that was older than its entries

Models that tested durability and the connectors found two forms. A member that was restoring its state checked tokens against the genesis, and
gave a revoked auditor later entries. A `get --wait` received an approval that was decided after its key's suspension. `ListEvents` and streams of frames had the same gap.

The cause was one check at the start of a call, against whatever state the member had. `reloadReader` now repeats it in a state that has
reached the tip of the log: for each access check, before each page of proofs, and before each write of a bulk response. Without such a state the member
waits a second and answers `NOT_READY`.

Refusing only at the start while the ledger has no state would not do: a member with an empty disk has the genesis state, and a stream that it admits then follows the growing log.

Cost: a member without state serves no entries, even in a halted council; its files can still be audited. `GetStatus` stays open to the keys of the genesis,
because operators need it during a restore, and it holds no entry. A member that lags still serves the entries before a revocation that it has not seen.

Tests: `TestMemberWithoutCurrentStateServesNoEntries`, `TestBulkResponseEndsWhenAuditorLosesAccess`, `TestWaitingReadIsRefusedAfterItsReaderLosesAccess`.
