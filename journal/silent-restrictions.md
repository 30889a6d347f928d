# Restrictions that stopped applying without a refusal

Models that used the commands as administrators found seven ways to lose a restriction or a change. Each was reproduced with real members.

## Who enforces each check

Members must agree on a check for ever, and make it while they order a block. So they get a check only if it is exact and takes linear time in the proposal.
The commands make the others. `review` repeats the check against the registry and shows the inherited attributes, so a proposal from the Go client or the JSON API meets both once a reviewer uses the command. The Go client [now makes them too](proposal-checks.md).

| Check | Members | Reason |
|---|---|---|
| An unknown annotation | Yes | It depends on the text alone. |
| An invalid `datetime`, `duration`, `decimal` or `ip` literal | Yes | The same, and it is one parse for each literal. |
| [A context value of another type](context-types.md) | Yes | Any requester can cause it. |
| Any other expression that always fails | No | The search takes quadratic time and will grow. A miss only denies. |
| The policy against the registry | No | It took 1.5 s for 125,000 resources, and a similar name is only a guess. |
| The loss of an inherited attribute | No | It is often meant, and a change has no field to say so. It also needs all descendants. |
| A change that changes nothing | No | Such a write can only make another proposal stale, which its proposer is told. |
| Revoked keys and principals in a roster | No | The members already refuse them. The import had to stop sending them. |

The members' two checks of a text apply only to a new policy or a new genesis. A policy in force still compiles, so it blocks neither the switch nor a successor council.

## Inherited attributes

An import of serial numbers registered breakers whose ancestor was `critical`, and they then opened without a manager.
Merging the attributes was rejected, since it would change the decisions under existing registries. The commands refuse the change unless `--override-inherited` names the attribute, and the diff shows it.

The plan covered only a new registration. The opposite order has the same result: an ancestor becomes `critical` after its descendants are registered. One rule covers both, and a genesis:
a change may not add a pair of a resource and an ancestor's attribute that the resource lacks, or replace an inherited value. The log does not record what was inherited, so the diff has these lines only until the decision.

## The policy against the registry

Only `--dry-run` made the check. Now each proposal, each approval and `council assemble` make it.

- Refusing every problem would forbid a `forbid` on a role that nobody holds yet. So only a problem that loosens a decision blocks. Guesses can be wrong, as for the roles `zone-a` and `zone-b`, so `--ignore-problems` overrules them.
- A revocation or a suspension is never checked, so that no listing delays it.
- The first version listed all resources for each `put-resource`, which took 1.4 to 1.7 s with 125,000 of them, against 0.02 s. It now checks the changed ones first, and takes 0.03 s.
  A `set-policy` takes 1.5 s there. An import of 31,250 scattered names beside 94,000 takes 5 s, and its review 3 s.
- The plan was to make `listEqualities` recursive. It had already been extended three times, one shape at a time. One structural comparison of types replaced it, and serves both the registry and the built-in attributes.
- Two more mistakes of this kind turned up: a misspelled attribute behind `has`, and a context value that is compared with an `ip` or an entity. Both are now problems.
- The check took the guard of `decimal(context.dose)` for a failure in any policy that also read an attribute. That false problem is gone.

## Annotations

A warning for `@needs_signoff` was not enough, since the permit then needed no review. No edit distance finds a synonym, so every unknown name is refused, and `@note` and `@note_NAME` are reserved for readers.

## Redemptions under the example policy

Firmware was pushed during a freeze, for a requester who had lost the role. Evaluating the request again at its redemption was rejected, because it would change what every existing policy means.
The example has two forbids on `approval.redeem`, and the commands warn of a freeze without one.

They are not free. Evaluating a redemption under the example takes 5.5 µs instead of 0.85 µs, and it costs one unit more, so that of one resource of a fleet costs 2.
They also need rules version 4, so the state's tests of earlier versions leave them out.

## Imports

- A command whose changes all equalled the state proposed the first one, to get a certified outcome. Its acceptance made a pending removal of a role stale. Every command now reports `unchanged` and proposes nothing.
  That answer has no certificate, so it is [read from a quorum](restrictions-review.md).
- A row with a key that had since been rotated denied the whole import. So did any change in the row of a revoked principal, such as a new column. The import leaves both out, and says so.
  A revoked name with a new key is still denied, since that is another person.
- A name above the header was noticed only in the name's column. Any cell now counts, under any delimiter. A test of this found that a stray quote also hid a row.
- Of 126 rewritten forms of the two sample files, 78 gave the clean result, 39 were refused with their cause, and 8 had other content. In the last, a no-break space stayed in an attribute, where a policy's string would not equal it. It is now read as a space.

## Scripts that needed a change

`test/cases/rules/type_mismatch_hides_new_failure` installs a mismatch on purpose, and now passes `--ignore-problems` to the proposal and to its review. `governance/report_differs_from_get` made a proposal that changed nothing.
`rules/decision_load` proposes random changes, of which some are now refused or unchanged; it was not run.

**Tests.** `TestScripts/inherited_attributes`, `policy_registry`, `import_old_rows`, `policy` and `ceremony`; `TestListOverrides`, `TestFindProblems`, `TestFindRequestProblems`,
`TestInvalidNewPolicyIsNotInstalledAndBlocksNoSwitch`, `TestRowIsNeverDroppedOrRenamed` and `TestCasesPass`.
