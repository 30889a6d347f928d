# A portal session saw the overview for 10 s after its revocation

**Found by** a model that tested the portal.

**Cause.** The portal answers the overview from one poll for all sessions, so no member saw the session's key, and the portal checked it only every 10 s.

**Fix.** Each overview first shows the key to one member, as every other read does. The check by f + 1 members every 10 s remains. Making that check for each overview would cost 11 calls a second for each open page.
After a timeout the portal skips the new check until the next full one, so that the page shows an outage without delay.

**Test.** `TestRevocationEndsTheOverviewAtOnce`.
