# Results and further attempts

## Problem

The log ended at the redemption, so a failed firmware push looked like a successful one, and each failed unit of a fleet needed a new review.

## How a result finds its redemption

A command can outlast its approval, whose rows end with the use window. A result must still be accepted only from the redeemer, and once.

| Option | Verdict |
|---|---|
| It cites the redemption's leaf, as a use cites its approval | Rejected. That leaf repeats the approval, so a result would be the largest of the three entries, would need proof entries, and would still need a row to be accepted once. |
| The row of the use names the redeemer | Rejected. It ends with the approval, and 4 million rows would each grow by a name. |
| A row for each open attempt, with a hash of what the result must repeat | Chosen. The result removes the row, so the table holds only the actions that are running. |

The result repeats the action, the resource and the break-glass flag, which the hash binds. Search, the index and the exports therefore need no lookup for it.
Whether a resource may be redeemed again is in the row of its use. Dropping an open attempt, as a flood can, thus loses a report and permits nothing.

## Announcing a result

Released devices and `bulwark redeem` never report. If every redemption opened an attempt, their rows would displace the others. `audit report` would also
hold each of their rows for 24 hours, which at 300 requests a second is a hundred passes over each day, by estimate. So a redemption says whether a result follows.

## What released programs parse

| New information | Options that they refuse | Encoding |
|---|---|---|
| The announcement | A flag. Their `get` would fail for every approval that a new device has redeemed. | The justification `result follows`, which no command had set on a redemption |
| The count of attempts | A longer decision, or a new effect. One annotation would stop every device that is not upgraded. | An item of `requirements`, which an approval never had |
| The result | A new kind of request | Members leave it out unless the client asks |

Reading the count from the policy in force at the failure was rejected: a replay follows entries without evaluating the policy, and an auditor could not see what was approved.

## Rules

| Question | Choice | Why |
|---|---|---|
| A revocation while an attempt runs | Accepted, if another could follow | It would otherwise get `already_redeemed`, and the failure would then reopen what its requester had tried to stop. |
| Permits without `@attempts` | Count as 1 only with reviewers or a quota | "The lowest that is set" lets a broad permit waive a review. "Every permit" makes a plain one, which would approve again anyway, disable the feature. |
| An HTTP call without an answer, or with 502 or 504 | Unreported | The service may have acted, and a reported failure would let it act twice. |
| A retry right after an HTTP failure | The response waits up to 2 s for the result, if attempts are allowed | A map of pending results in the guard would not cover a second proxy. |
| A wrong result | A logged denial | A refusal would depend on a row that can end between admission and the block. |

`proxy` used to log a redemption after a dry run that was denied as `already_redeemed`, since that denial was permanent. With attempts it is not, and that redemption could have used an attempt without a call. It is now skipped for such approvals.

## Cost

A result takes about 200 bytes on disk, against 300 for a redemption; [the capacity plan](../docs/storage.md#capacity-plan-for-seven-years) has the method.
These are two runs each of `go test ./internal/state -run '^$' -bench 'Redemptions|Results' -benchtime 1x`, in µs for a request with what follows it, without signatures, on a shared machine.

| Log | `ApplyBlock`, 2 requests a block | The same, 20 a block | `Execute`, 20 a block |
|---|---|---|---|
| Redemptions without results | 6.4, 4.5 | 4.2, 4.0 | 7.4, 6.4 |
| With results, which a replay parses | 16.4, 18.8 | 14.9, 14.3 | |
| With results, which a replay reads without parsing | 9.7, 8.6 | 6.4, 6.4 | 10.8, 11.0 |

The open attempts are one tree, without the buffer that the uses have. Small blocks copy a path of it, which is the likely cause of their higher figure; a buffer was not tried.

Requests are no slower. The parent `b3d0e01b` alternated with results and acknowledgments added to it, both on the earlier request path. The runs had 31 members on 32 idle cores,
with `bulwark-lab run --duration 8s --timeout 5s`. None had a failed request or a violation.

| Load | Figure | Before | After |
|---|---|---|---|
| 2,000/s on the national WAN | p99, ms | 83, 72, 73 | 73, 74, 73 |
| | Members' CPU time, s | 136, 127, 124 | 127, 125, 127 |
| 8,000/s without it | p99, ms | 64, 53, 53 | 53, 56, 55 |
| 2,000/s on the WAN, `--redeem 0.9` | Requests' p99, ms | 106, 97, 94 | 96, 95, 93 |
| The same with `--results` | Requests' p99, ms | | 129, 126, 130 |
| | Results' p99, ms | | 138, 133, 124 |

Reporting adds half as many entries again, and raises the members' CPU time from 193 to 215 s on a machine that is then nearly full. It was not measured with a machine for each member, nor on the new request path.

## Results that wait in a proxy

A crash of `proxy` during an outage lost its waiting results, and with them the further attempts of failed resources. Each result now has a file from before the response until it is logged.
One file for each needs no lock and no compaction, and proxies can share a directory, since the council denies a second result. An fsync for each call would double a call's disk work to protect the 70 ms in which
a working council logs it, so only a result that has waited for 250 ms is synced. The file has a digest, because a flipped bit could report a failure, and allow a second attempt.
