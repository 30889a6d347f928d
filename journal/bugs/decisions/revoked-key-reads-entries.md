# A revoked key obtained its principal's certificates by submitting their IDs

A model that tested decisions signed arbitrary content under a known ID with a revoked key. `SubmitStream` treated it as a retry, and sent the real entry and proof.
The lookup used only the principal and the ID, and only the unary call compared content.

The ticket of a suspended or revoked signer now holds the digest and the key ID, and `resolveOutcome` answers `REVOKED` unless the entry has both.
The digest alone would not do: it omits the key, and the content of a routine request can be guessed.

`TestRetryGetsSameEntryAndOtherContentConflicts` expected a proved conflict for a revoked key, and that proof is the leaked entry. It now expects `REVOKED` there.

Test: `TestInactiveSignerGetsOnlyTheEntryOfItsOwnRetry`.
