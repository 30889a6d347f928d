# A list of leases that change with every block

**Problem.** `ListLeases` needed identical pages from a quorum, each read at the member's own tip. On 16 healthy members in five sites, 9 of 54 lists timed out at 30 acquisitions a second, and 37 of 54 at 100.

| Option | Verdict |
|---|---|
| Repeat the read at a whole quorum at once | [Done](bugs/api/repeated-read-never-agrees.md), but not enough. If the delays to the sites differ by more than a block, no round agrees: with only this change, the test's list ends when the acquisitions do. |
| Agree on each resource separately | Not built. It needs no new field, but the members' pages end at different names, a lease that is renewed with every block still never settles, and the router would need another rule for ending a call. |
| Name a future time, and let members answer at the first block after it | Not for current clients, since every list would wait for the longest hedge. |
| Read as of one certified block | Chosen |

**Design.** For each page the client takes the highest certified header of a quorum, as a search does, so the page includes every change that was certified before the call. It passes that block's time as `block_time_us`.
`operationHistory` keeps the two copy-on-write tables of each block that wrote to them, for 5 s and at most 32,768 writes. It does not keep whole directories, which would hold every other table's old nodes.

A member that lacks the version answers from its tip, as a member of an earlier release does. That is still correct, since the client needs a quorum of equal pages as before.
A refusal or a flag would have split a council of two releases for good. After 5 s, and then twice as long each time, the client selects a later block.

**Cost.** One more round trip to a quorum for each page. Above 6,500 writes a second the history is shorter than 5 s. Released clients send no `block_time_us`, so [members select a time](bugs/api/released-lease-listing-times-out.md) for them.

**The other listings.** Pending requests, unacknowledged uses, evidence, events, histories and searches merge certified entries, and need no equal pages. Principals, resources, settings and the policy change only by
governance or with a period, so a repetition at one moment suffices for them.
