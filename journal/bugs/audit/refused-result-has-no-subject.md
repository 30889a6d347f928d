# A refused result was not linked to its request

A model that tested the release found it. `search --break-glass` omitted a refused result, and its exported row had no target.

**Cause.** The signer of a refused result chooses its names, so they were rightly ignored, but the linker never looked the request up.

**Fix.** It is looked up like a refused use of a fleet. The certified search index is frozen, and has it only under its signer's names, which an honest device gives correctly.

With the index, `--resource` still missed a refused result that names a false resource. From rules version 6 a refused result has a zero policy digest, since no policy decides it,
and an entry with that mark is in the bucket that every query reads. No earlier entry has the mark, so no certified root changes.

| Option | Verdict |
|---|---|
| Put every refused result in the common bucket | The roots are certified, and a mirror builds the same index from the entries alone, so it cannot know from which segment on that applies. |
| Mark such entries in their related index | Released programs follow that in a loop. An earlier version of this entry wrongly called it the only free field. |
| **Mark them in their policy digest** | Chosen. Released programs parse any digest. A mirror of the fifth release builds another index for such a segment, and its readers then warn and scan. |
| Query the buckets of each listed approval's requester too | A search for one resource would read the whole history of everyone who has used it. |
| Let a scan omit it as well | Both would agree, and both be incomplete. |

**Cost.** Every indexed query fetches the refused results, as it does the refused reviews that cite nothing.

**Open.** A result that rules version 5 refused has no mark, and its segment's root is certified. It has no effect, and `--principal` finds it under its signer and under the requester.

**Tests.** `TestRefusedResultIsDescribedByTheRequestThatItCites`, `TestIndexedSearchFindsARefusedResultWithAFalseResource`, and the expected failure `TestIndexedSearchFindsAResultThatRules5RefusedWithAFalseResource`.
