# Acknowledging break-glass

## Problem

A use of break-glass was posted once, and nothing recorded that anybody had examined it.

## Choices

| Question | Choice | Rejected |
|---|---|---|
| How the council knows the use | A row with its request and roles, for 30 days | A citation of the approval needs no row, but then nothing lists the open uses or denies a second acknowledgment, and a fleet's entry does not fit in a request. |
| The deadline | The permits' `@review_period`, since this is the review that was skipped | A flag of `notify` would let two readers disagree about what is overdue. |
| Where the deadline and the roles are | Terms of the decision, as [the attempts](action-results.md) are | Reading them from the policy in force would let a later one move a deadline, and a replay evaluates no policy. |
| A full table | A principal's new use displaces its own oldest | A denial would lock out, in an emergency, a utility that has never acknowledged anything. Dropping the oldest of all lets one responder hide another's use. |
| Who acknowledges | The waived roles, administrators and auditors | With only the waived roles, a permit that waives nothing would have nobody. Another responder is not enough, since two on one shift would clear each other by default. |
| How long | 30 days, the longest use window | A year would make `audit report` read a year past its range for one missing acknowledgment. |
| How `notify` learns of an overdue use | A listing at each known deadline, and every 15 minutes | An entry that the council adds at the deadline would stop released notifiers and auditors on a kind that they cannot parse, for a fact that follows from the log. |

## A wrong first version

The first row held only the digest and the roles, and a `forbid` on `approval.review` merely kept its reviewer from reading the request. The requester could hand the digest to an excluded colleague,
whose acknowledgment then also shut out the proper one. The row now holds the request, and the forbids are evaluated as for a review. Large requests have a table of their own, since displacing
many small rows for one large one would be work that no request is charged for.

An acknowledgment by passkey is denied, so the portal shows only the command.

## The limit of 1,024 uses

A principal's 1,025th unacknowledged use displaces its oldest. That use stays in the log and in `audit report --unacknowledged`, and `pending --unacknowledged` [counts it](bugs/decisions/listing-hides-displaced-break-glass.md), but nobody can acknowledge it.
`TestUseOfBreakGlassCanBeAcknowledgedBehindAnyNumberOfLaterOnes` is an expected failure. One responder can make 780 million uses in 30 days, so no table holds them all.

No listing can have them all either. Every notifier reads it from a quorum each minute, with a certificate for each use, so a flood would time it out and hide everybody's uses. A bounded listing omits some, and the responder chooses
where in its flood the real use is. So the most that a listing can do is to say what it omits. These designs were examined:

| Option | Verdict |
|---|---|
| **Count the displaced uses in one row for each principal** | Built. It hides nothing, but gives no way to acknowledge them. |
| A member attaches the use's certificate to the acknowledgment, as for an old redemption | Released programs could read that log. But a second acknowledgment needs a table of the acknowledged uses, which is bounded too, and a fleet's certificate does not fit in an entry. It changes which inputs are valid in a block, and was not built. |
| Deny the use | A missing acknowledgment must block nothing, and an incident could lock its responders out. |
| Displace the newest | The responder floods first, and then makes the use that it wants to hide. |
| A second table with only the index, the digest and the roles | 65,536 rows last under 4 minutes at 300 uses a second, and the forbids on reviews cannot be evaluated without the request. |
| Link each displaced use from the entry that displaces it, and list it again after an acknowledgment | The state stays bounded, but the hidden use returns only after the whole flood has been acknowledged. |
| An acknowledgment that cites its use, as a redemption does | This would work for the acknowledgment. It needs a new form of request, and a table of acknowledged uses to deny a second one. The listing would still be the scan of the log that `audit report` makes. |
