# A failed `keygen` left a file that blocked the next run

**Found by** a model that tested the connectors, and one that tested durability.

**Symptom.** It left a new private key beside an unrelated `NAME.pub`, or an empty file on a full disk.

**Cause.** `WriteKeyPair` removed nothing after an error.

**Fix.** It removes the files that it has created.

**Test.** `TestFailedWriteKeyPairLeavesOnlyExistingFile`.
