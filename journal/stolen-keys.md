# Stolen keys and unsafe defaults

## Problem

A trial of the second release by a model showed five unsafe defaults. `resume`, reviewed before `rotate-key`, reactivated the stolen key. An approval
outlived its reviewer's suspension. The example policy let one responder push firmware to 2,000 devices, and a device with an empty
`resource_names` cell redeem anything. `policy check` passed `Request::"current".breakglass`, which denied every matching request.

## The order of resume and rotate-key

| Option | Verdict |
|---|---|
| `suspend` also suspends every key, and `resume` must name them | Breaks every script that undoes a false alarm. |
| One proposal that rotates and resumes | An option, which the released procedure does not use. |
| Deny a `resume` while a revocation is pending | Fails if the rotation is denied or expires first, and costs a second review. |
| The `rotate-key` command suspends the old key first | Does nothing for a released command, or for `add-keys` and `revoke`. |
| `resume` leaves suspended the keys whose revocation was proposed | A change set's result is cached by registry and members. It would depend on a third table, so members could disagree. |
| A key is suspended once its principal is and its revocation is pending | Chosen. |

The chosen rule runs after either event, so the order of all steps is free, and it writes the registry, which invalidates the cache.
It gives an administrator no new right: they can suspend that key alone. A `resume` that is decided before any revocation is
proposed still restores the key. That is a false alarm, and two administrators have said so.

## Approvals of an inactive reviewer

The first plan checked only the status of the names in the decision. The stolen key procedure ends with `resume`, which would have made
the thief's approvals redeemable again. A decision names no keys, and its format cannot grow, because released verifiers refuse trailing bytes.

| Option | Verdict |
|---|---|
| A row with the reviewers' key IDs for each reviewed approval | Exact, but two principals could fill the table, so it needs a budget and a new denial. |
| A row for each key that became inactive, with that index, for 30 days | Chosen. Only governance writes rows. |

The cost is that a reviewer with two keys who loses either one stops their unused approvals. A fleet approval has no certificate in its
uses, so the state now keeps its reviewers; version 2's snapshots lack them, so a fleet from before the switch is not checked.

A reason `reviewer_inactive` was rejected: both released parsers refuse an unknown reason, so their `redeem` would report an invalid
certificate instead of a denial. The denial is `requester_inactive` with the reviewers named. `test/upgrade` checks exit code 3 with both programs.

## The example policy

`resource_count` alone does not bound break-glass, since a loop sends 200 fleets of 10. The permit also has a quota, which counts
each resource. A role for devices that redeem anything was rejected, because `policy check` would report it wherever nobody holds it;
`all_resources` is an attribute.

## Attributes of the request

A compile error under version 3 would keep a council with such a policy from switching. So the check is in the commands, and reads the
attributes from the function that builds the entity. It also finds `justification` outside a review, and a comparison with another type.
It trusts any condition that tests the action or uses `has`, unless no action in the scope has the attribute.
