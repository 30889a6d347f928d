# A lane trusted the order of manifests, and only the last committed cut

A model that tested the fifth release suspected the second and third of these from reading. The others turned up in a review of what each message makes a member store and verify. Each was shown in a unit test only.

| What a faulty member could do | Cause | Fix |
|---|---|---|
| Make a member hold every certified manifest that it names | Only the last committed cut freed the lanes, and it need not repeat an earlier one's entry. | Every committed cut does. |
| Delete a manifest that the next block needs | An entry with an accepted sequence and another hash counted as backed. | Only an entry whose manifest the member has acknowledged, or holds a QC for, frees a lane. |
| Make the leader verify 32 QCs for one cut, and forget the QCs that followers still fetch | Manifests were in the order of their arrival, and every verified QC was kept after its replacement. | They are sorted by sequence, and only those that committed cuts have named are kept. |
| Make a member hash 32 MiB of cuts a second | A copy of a held cut with another signature was hashed and then dropped. | Its signature is verified, which convicts the sender or the leader. |

**Tests.** `TestEveryCommittedCutFreesTheLanes`, `TestEntryWithAnotherHashFreesNoManifest`, `TestLeaderVerifiesOneQCOfAnOriginAndKeepsThoseThatItHasNamed` and `TestCopyOfACutWithAnInvalidSignatureIsPenalized`.
