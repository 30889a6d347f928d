# A stall that a client had not seen postponed its copies by a second

**Found by** the adversary search (seed 5151), in two strategies with light clients and a restart of the leader. A withheld call waited 1.27 and 1.53 s against 1 s, and up to 2.5 s at other seeds.

**Cause.** A client trusted a long delay for less than a second only if [the same stream had reported a stall](stall-report-postpones-copies.md). A light client has few calls, so it often asked only just after the stall's first commit.
It then got a delay of 1.3 to 1.6 s without the flag. A delay of over 1.2 s stops the timeout of a copy, and the client asked again after 1 s, although the delay had fallen to 150 ms within 300 ms.

**Fix.** A delay that exceeds the tolerance of the expected one counts like the end of a stall, unless the member reports an overload: it is trusted for 100 ms, and then for intervals that double.

| Rule | Longest wait over its bound, at eight seeds of the first strategy | The second strategy |
|---|---|---|
| Before | 1.27 to 2.46; 8 miss | 0.74 to 1.73; 7 miss |
| The delay has more than doubled | 0.78 to 1.51; 5 miss | 0.72 to 1.71; 7 miss |
| **The delay has risen by its tolerance** | 0.82 to 1.58; 5 miss | 0.72 to 1.36; 4 miss |

A doubling missed the clients that had also asked during the stall, and got 975 and then 1,403 ms. The last row includes a draft of [the fix of the throttle](throttle-starves-backlog.md).

**Cost.** After each such rise, a client with a call that is over 500 ms old sends that member up to four more queries.

**Remainder.** In the misses that I traced, the council was still stalled or draining its backlog a second after the restart, or the restarted member reported an overload. The withheld call then waits for that, and for its copy.
`TestFindingsOfTheSearchMeetTheirBounds/withheld-calls-beside-a-restart-of-the-leader` is an expected failure.

**Test.** `TestWithheldCallIsCopiedSoonAfterAnUnreportedStall`.
