# A device at a frozen site waited 600 ms for its first confirmation

A model found it in the histories of `leader-site-frozen-light --redeem 0.9`.

**Cause.** A read replaced each overdue member by the two nearest others. Those were at the same frozen site, so the read needed three rounds of 200 ms. A device's pool had no member to spare.

**Fix.** A read asks a silent site last, and a device keeps standby streams. [The design](../../failover-of-light-clients.md) has the figures.

**Tests.** `TestConfirmationAsksNoFurtherMemberOfAFrozenSite` waited 654 ms without the fix. `TestDeviceConfirmsWithoutAHandshakeWhicheverSiteFreezes` covers the standbys.
