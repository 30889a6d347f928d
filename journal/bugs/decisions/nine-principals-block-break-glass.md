# Nine principals denied break-glass for an hour

A model that tested the decisions found it. Nine engineers filled the quota table with 40 fleet requests. A responder's break-glass request needed a new row, and got `capacity_exceeded`.

**Cause.** Each principal could take half of the free reserved rows. The design assumed that they grow together, and leave 1 / (n + 1). One after another they leave 2^-n.

**Fix.** Version 4 adds two pools that this rule cannot touch: a sixteenth of the table for each of 16 principals, and 128 rows for each of 256. Capping everyone at a sixteenth would need no memory, but would deny what version 3 accepts. A table can now have half as many rows again, plus 32,768.

| Table | Against ten colluders |
|---|---|
| Quotas, leases, freezes | Another principal keeps 2,048 rows, a full fleet. |
| Uses | 131,072 rows. A row counted against the redeemer, so requesters could exhaust an honest proxy's rows by presenting approvals to it. It now counts against the requester. |
| Leases, as a cost | Their number was part of a fleet's estimate, so they could make a break-glass fleet `TOO_LARGE`. It now only raises the charge, and a fleet scans each lease once. For the largest fleets the charge is capped, which leaves up to 2.6 ms unpaid. |
| Pending requests, fleet approvals | It takes 32 principals to fill a budget. |
| Uploads, proposers | Limited for each administrator, with no total |

**Tests.** `TestTenColludersLeaveRoomForAFleetInEveryTable`, `TestTenColludersLeaveAShareOfTheUses`, `TestRequesterCannotExhaustTheUsesOfADevice`.
