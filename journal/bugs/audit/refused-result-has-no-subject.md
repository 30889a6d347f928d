# A refused result was not linked to its request

A model that tested the release found it. `search --break-glass` omitted a refused result, and its exported row had no target.

**Cause.** The signer of a refused result chooses its names, so they were rightly ignored, but the linker never looked the request up.

**Fix.** It is looked up like a refused use of a fleet. The certified search index is frozen, and has it only under its signer's names, which an honest device gives correctly.

**Open.** With the index, `--resource` misses a refused result that names a false resource. It has no effect, and `--principal` finds it under its signer and under the requester. These fixes do not work:

| Option | Why not |
|---|---|
| Put every refused result in the common bucket | The roots are certified, and a mirror builds the same index from the entries alone, so it cannot know from which segment on that applies. |
| Mark such entries under rules version 6 | The only free field is the related index, which released programs follow in a loop. Earlier entries would stay unmarked. |
| Query the buckets of each listed approval's requester too | A search for one resource would read the whole history of everyone who has used it. |
| Let a scan omit it as well | Both would agree, and both be incomplete. |

**Tests.** `TestRefusedResultIsDescribedByTheRequestThatItCites`, and the expected failure `TestIndexedSearchFindsARefusedResultWithAFalseResource`.
