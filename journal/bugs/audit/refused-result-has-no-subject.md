# A refused result was not linked to its request

A model that tested the release found it. `search --break-glass` omitted a refused result, and its exported row had no target.

**Cause.** The signer of a refused result chooses its names, so they were rightly ignored, but the linker never looked the request up.

**Fix.** It is looked up like a refused use of a fleet. The certified search index is frozen, and has it only under its signer's names, which an honest device gives correctly.

**Tests.** `TestRefusedResultIsDescribedByTheRequestThatItCites`, and the expected failure `TestIndexedSearchFindsARefusedResultWithAFalseResource`.
