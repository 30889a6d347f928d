# A second `member init` on restored keys created a second voting state

A model that tested the operator's tools restored the keys of three of four members into empty directories and initialized them again. They restarted the log
from the genesis, and certified a second entry for index 1.

**Cause.** The only record of the first run was `council.json`, which is not part of a member's identity.

**Fix.** `member init` writes `keys/initialized-COUNCIL_ID`, and refuses if that file or a WAL exists. Its error says to copy the two genesis files instead, after which
the member starts as an observer. A member from an earlier release writes the file at its next start.

**Remainder.** A copy of `keys/` from before that file existed is byte for byte a new founder's, so no local check can refuse it. Asking the peers cannot either: a quorum of such copies answer as founders do, and a council must be able to start
while its other f members are down. A fork still takes a quorum of lost disks, which is beyond the f that the threat model allows.

**Test.** `TestSecondMemberInitIsRefused`. `TestMemberInitRefusesKeysCopiedBeforeItsFirstRun` is the expected failure.
