# A member that missed a rotation cannot follow it without its peers' API ports

**Found by** a model that tested the confirmation of memberships.

**How it showed.** Behind the documented firewall, a member was stopped while two of its three peers rotated and pruned their keys. It never voted again.

**Cause.** A transition needs f + 1 reports. On the peer port the member refused every key that it did not know, and the only unpinned query used the API port.

**Fix.** After a key mismatch the member repeats the query on the peer port without a pin. Such an answer counts only if it has a valid transition, and no other member has the same peer address.
The peer still authenticates the caller, who therefore tries each of its own keys. The protocol is unchanged.

**Limit.** A member that the peers' membership does not name, such as a removed one, still needs the API port.

**Test.** `TestMemberFollowsMissedRotationWithoutAPIPorts`.
