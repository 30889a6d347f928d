# A burst of reads stayed at frozen members, so the proxy used up approvals and forwarded nothing

Two models found it, one that tested the clients and one that recorded histories. With the proxy's site frozen, 197 of 200 calls were redeemed and then got status 503.

**Cause.** Only submissions had a free copy. Each copy of a read needed a token, a burst spent all 20, and reads of equal age do not pay for each other.
`Wait` also counted a frozen member as one that it was waiting at, and so asked nobody between the end of a long poll and its first hedge.

**Fix.** `replaceStuckAttempts` is one rule for both kinds of call: attempts at frozen members do not count as running. Nor do up to f attempts of a read that are a round old,
if their member has answered no read in that time or others have answered this one. That covers members that answer pings and withhold reads.
Replacing them one for one met the withholding members in sequence, and took over 2 s in 1 of 60 runs, so each gets two replacements.
A read that had asked every member also discarded its answers at each round. It now keeps them while the running attempts can complete it.

**Cost.** When all members are slow, a read may go to f more members without tokens.

**Tests.** `TestBurstOfReadsLeavesUnresponsiveMembers` and `TestWaitLeavesFrozenMembers`.
