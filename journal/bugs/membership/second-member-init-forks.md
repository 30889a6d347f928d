# A second `member init` on restored keys created a second voting state

A model that tested the operator's tools restored the keys of three of four members into empty directories and initialized them again. They restarted the log
from the genesis, and certified a second entry for index 1.

**Cause.** The only record of the first run was `council.json`, which is not part of a member's identity.

**Fix.** `member init` writes `keys/initialized-COUNCIL_ID`, and refuses if that file or a WAL exists. Its error says to copy the two genesis files instead, after which
the member starts as an observer. A member from an earlier release writes the file at its next start.

**Second fix.** A copy of `keys/` from before that file existed is byte for byte a new founder's, and we first concluded that no local check can refuse it. That was wrong, because
it assumed that `member init` must create the voting state. `member keygen` now creates the WAL together with the keys, which is the one moment at which they are known never to have signed. `member init` only
checks that a founder still has it, unused. It deletes that of a member outside the genesis, which joins through a rejoin as before.

The first plan let `member init` succeed on a copy, which would then start as an observer. It refuses instead: founders that had all lost `data/` would form a council of
observers, and learn that only after the ceremony. The cost is that a founder whose keys an earlier release created needs new ones.

A copy of the *whole* directory is a rolled-back disk, and more than f of those are outside the threat model.

**Tests.** `TestSecondMemberInitIsRefused` and `TestMemberInitRefusesKeysCopiedBeforeItsFirstRun`.
