# Acknowledging break-glass

## Problem

A use of break-glass was posted once, and nothing recorded that anybody had examined it.

## Choices

| Question | Choice | Rejected |
|---|---|---|
| How the council knows the use | A row with its digest and roles, for 30 days | A citation of the approval needs no row, but then nothing lists the open uses or denies a second acknowledgment, and a fleet's entry does not fit in a request. |
| The deadline | The permits' `@review_period`, since this is the review that was skipped | A flag of `notify` would let two readers disagree about what is overdue. |
| Where the deadline and the roles are | Terms of the decision, as [the attempts](action-results.md) are | Evaluating the policy at the acknowledgment needs the whole request in the state, and the metering of a fleet's review. |
| A full table | A principal's new use displaces its own oldest | A denial would lock out, in an emergency, a utility that has never acknowledged anything. Dropping the oldest of all lets one responder hide another's use. |
| Who acknowledges | The waived roles, administrators and auditors | With only the waived roles, a permit that waives nothing would have nobody. Another responder is not enough, since two on one shift would clear each other by default. |
| How long | 30 days, the longest use window | A year would make `audit report` read a year past its range for one missing acknowledgment. |
| How `notify` learns of an overdue use | A listing at each known deadline, and every 15 minutes | An entry that the council adds at the deadline would stop released notifiers and auditors on a kind that they cannot parse, for a fact that follows from the log. |

## What it does not do

The council does not evaluate a `forbid` on `approval.review` for an acknowledgment. Such a reviewer cannot read the request, but could acknowledge it with a digest from elsewhere. The entry names them.
An acknowledgment by passkey is denied, so the portal shows only the command.
