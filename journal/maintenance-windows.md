# Approvals for a later window

## Problem

An approval's use window started at its decision, so a change for Saturday night needed its reviewers on Saturday night, or a window of several days.

## The format

| Option | Verdict |
|---|---|
| The decision holds a start | Released verifiers refuse any longer decision, and about 30 places compute an expiry from the entry. |
| A context value that the policy compares at the redemption | An offline verifier, and any policy without that forbid, would accept the approval early. |
| The request holds the start, and the decision's validity includes the wait | Chosen. No expiry changed. A released program refuses the request's new flag, so it cannot act early. |

The validity is in whole seconds, and is rounded down so that the window is never longer than the policy's.

## What a delay could evade

- A policy's time window, if it were evaluated at the request. Policies see the start of the use window as the time.
- The end of a role grant, which the first version [missed](independent-attacks.md). The policy must allow the request with the current roles and with those at the start.
- A quota, by collecting three approvals an hour for one start. A lease or a freeze would likewise begin at the decision. Permits with any of these deny a delay.
- A short validity, at a device that only verifies offline: a holder could collect approvals for the weeks after their dismissal. The delay is at most 24 hours, unless a permit has `@max_delay`.

Refusing every delay without that annotation would be safer still, but would make the flag fail under every existing policy.

Any requester can now put an entry in a listing that released clients cannot parse, which would have stalled every released notifier. Members return such requests only to clients that ask for them, as they do fleets.

An early redemption is `forbidden` without a policy ID, since released programs refuse an unknown reason and treat `approval_expired` as permanent.

A log that is ahead of the clocks reaches the start early, and the first version let a device act then. The client now asks the members' wall clocks when its own is before the start, as it does for an expiry.
It withholds the redemption only if they also report a lead, so an ordinary early one is still logged as a denial.
