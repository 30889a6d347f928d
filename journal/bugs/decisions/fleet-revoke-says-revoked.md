# `revoke` of a fleet that had run said that it was revoked

A model that tested the clients found it. One resource was revoked and nine were redeemed. Revoking the whole was denied with `approval_revoked`.

**Cause.** The first resource's use stood for the whole.

**Fix.** Under version 4 the denial cites a redemption if there is one.

**Tests.** `TestFleetIsRevokedSinglyOrWhole`, which expected the old reason, and now does so only under version 3.
