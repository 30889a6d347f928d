# A replacement beside one broken link halted the council

A model that tested durability found it. With the link between members 0 and 1 of 4 broken, `put-members` and `review` accepted the replacement of member 3. Nothing was certified until the link was repaired.

**Cause.** `CheckStayingMembers` counted ready members. Two were ready only because they reached the machine that left.

**Fix.** Among the voters that stay, there must be a set in which each member and its peers are a quorum. `client.CountConnectedMembers` finds it
by repeatedly removing the member with the fewest links. A link counts if both ends list it in their round trips, which members report since the second release.
A member that lists no peers is judged by the others' reports.

The report of the machine that leaves is not read, and a faulty member that stays can discount only itself, as it could before.
The tester proposed to subtract the leaving members from `LivePeerCount`. That was not built: a faulty member could have blocked its own replacement by dropping its links.

**Cost.** The check also refuses a bare quorum whose broken link is between two followers, which works only under the third member as leader.
A link that is briefly missing only delays the command, which repeats the check.

**Test.** `TestBrokenLinksLimitFaultMarginAndReplacement` fails without the fix.
