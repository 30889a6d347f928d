# Reads that omitted what the log holds

A model listed six of them, two from a trial and four by reading. Each now has a test that fails without its fix.

## "Not found", "pending" and "unused"

**Problem.** f + 1 members agreed on such a claim, so f Byzantine members and one that lagged by up to 3 s could give it against a certificate that already existed.
A member commits the blocks that it has voted for before it answers, but that helps only if a signer is asked.

| Option | Verdict |
|---|---|
| A quorum for every read | A halted council with fewer survivors could no longer show a decided request. |
| A quorum of equal histories | Honest members differ while reviews arrive, and each such call would wait 500 ms for a retry. |
| Ask a quorum for its tip, and then f + 1 members at that height | Two round trips for every read, and a new field in each request |
| The answer decides how many members it needs | Chosen. An answer that a later entry can contradict needs a quorum, and a final one f + 1. |

The histories of a quorum need not be equal, because their entries prove themselves. If the uncertified parts differ, the client asks f + 1 members again at the highest
log size that one of the quorum has proved. `GetLatestHeader` was not enough for that size: it asks f + 1 members, and so has the same 3 s.

A first form started with f + 1 members and added the rest at the first open answer. With a response delay of 3 s it needed 6 s, and missed a page's timeout.
A call now starts with a quorum if its request is pending or unexpired.

`ListPending` used to fall back on 2f + 1 lists after 500 ms, and dropped what at most f of them had. That would drop a request that only one honest signer has committed. It now
always has a quorum's lists, drops only such entries as are over 10 s old, and checks the other disputed ones in batches of 64.

**Cost.** On the simulated national network of 31 members, a warm history of a pending request takes one round trip of 36 ms instead of 26 ms, and a cold one 108 ms instead of at most 83 ms.
It makes 21 calls instead of 11. A client that reaches 11 to 20 members gets an unknown outcome. The console uses the same rule, since it already polls every member each second. A first submission is unchanged.

**Left for [a later fix](stale-answers.md).** The Go client accepted a pending entry that is under 3 s old from one member as the answer to a submission, because it could not tell a retry from a first attempt without
adding a round to every reviewed request. The policy, the registry and refusals of access still came from f + 1 members.

## The console's search

One member scanned, and could omit anything. Merging f + 1 scans over a fixed range, as `ListEvents` does, does not fit: a range of 16,384 entries can match whole, and a page ends after 64 matches or 250 ms.
So the merged page ends where the shortest scan does. A Byzantine member could then advance by one entry a call. If one scan covers less than half of another, the client asks a quorum, and takes the
range of its f + 1 longest scans, which reaches as far as an honest one. A search now costs 11 members a scan instead of one.

## The others

| Read | Fix |
|---|---|
| `audit search --resource` omitted an ancestor's registration and freeze. | The filter matches changes and operations of ancestors. An ordinary action on an ancestor decides nothing, and does not match. A report keeps a pending request on an ancestor until its decision shows an operation. |
| `request --id` printed a revoked approval as valid. | It reads the history, unless the entry is newer than the call and is proved under its own block. A script that always passes a new ID thus still needs one member. |
| The notifier never posted a request that its key could review only later. | It lists the pending requests every minute, and the cursor records which ones it has posted. The first form listed between two polls, where a large backlog would have delayed every event; the listing now runs beside them. |
| `/log/frames` ended normally after its auditor lost access. | The response is aborted. The old test checked only the bytes that arrived. |

## Changed tests

`TestColdAgreementAsksNearestMembers` keeps its limit for a read from f + 1 members, and has a second one for a quorum. `TestColdHistoryTakesThreeRoundTripsAndAWarmOneTakesOne` counts the same round trips, to
the nearest quorum. `TestDisputedEntriesDoNotDelayListPending` expected a list from two of four members, which is now an unknown outcome; it instead forces the faulty member into the quorum, with lower limits.

## A read that started over never finished

With every answer 3 s late, `TestTimeoutAppliesToEachHistoryBatch` then failed in 2 of 60 runs. The first guess was a fourth round trip within its timeout, but a trace showed a livelock. Two of four members
seemed frozen, so the read started over after the other two had answered, and had dropped those answers when the slow ones arrived. A read now keeps each member's claim of an absence, which stays valid because it
was made after the read began. The test is unchanged, and passed 200 runs. `TestSlowMembersCompleteTheQuorumOfAReadThatAskedOthersAgain` fails without the fix.
