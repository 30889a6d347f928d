# Further ways to lose a restriction

A model that wrote none of the [checks of proposals](silent-restrictions.md) or of [context types](context-types.md) tried other instances of each kind. Each test below failed before its fix.

| Problem | Fix | Test |
|---|---|---|
| `unchanged` came from f + 1 members. A faulty one and a lagging one could make a command skip the removal of a role, and exit 0. Before, such a proposal was denied as stale. | The replaced values come from a quorum. Suspensions and revocations were never skipped. | `TestStaleMembersMakeNoChangeRedundant` |
| A file of serial numbers removed `critical` from the breakers that were registered with it. Only the diff said so. | The import refuses a missing column that the policy reads. | `TestScripts/import_missing_column` |
| A user repeats an ancestor's attribute, as the refusal advises. A later `critical=true` for the ancestor then reached no descendant. | A new value of an ancestor counts as a new override. | `TestListOverrides` |
| The check against the registry missed an ancestor above the forbid's scope, and `resource.grades.contains(principal.grade)`. | It checks the names in the scopes, and knows the other entity's type if that is uniform. | `TestMismatchOfAnInheritedOrComparedAttributeBlocksAChange` |
| A forbid on `breaker.opn`, on `breaker/*`, or on a group with `==` passed every check. | The names are compared with those of the permits. | `TestRestrictionOnAMisspelledNameBlocksAChange` |
| `"07"` evaded `[7, "all"].contains(context.slot)`, a field read from an `if` or a record literal, and a comparison with a computed Boolean. | The guard covers them. | `TestValueOfAnotherTypeEvadesNoRestriction` |
| The key `Force` evaded a forbid on `context.options.force`, and Go's JSON decoder reads it as that field. | From rules version 5 the policy fails. | `TestKeyInAnotherCaseEvadesNoRestriction` |
| `scripts/rehearse-runbook successor-council` failed, because the lab read the registry from the genesis. | The lab reads the inherited state. The rehearsal passes with 31 members at 50 requests a second. | `TestLoadAcceptsASuccessorCouncil` |
| One changed length in an encrypted PKCS #8 file caused a panic in the library. | It is an error. | `TestDamagedEncryptedPKCS8KeyIsAnError` |

## Options that were rejected

- An import could keep the attributes for which it has no column. A script that removes one by dropping the column would then silently stop doing so. Refusing every missing column would break such scripts for attributes that decide nothing.
- A guard on `has` would catch `Force` alone, but not `Force` beside `"force": false`, or a key in a list of records. The check therefore compares all keys with those that the matching policies read.
- Folding by Unicode's tables would make a decision depend on the Go release. Only ASCII letters fold, and the two characters that Unicode folds to one.
- Comparing a forbid's resource with the registered names would take `rtu/ab12c` for a misspelling of `rtu/ab12d`, since registration is optional.

## Cost

These are single short runs of `BenchmarkTypeGuards` and `BenchmarkKeyCase` on a shared Xeon, except the first row, which has five.

| One evaluation | Version 4 | Version 5 | Version 5, of the cost estimate |
|---|---|---|---|
| Two keys in lower case | 1.6 to 1.7 µs | 1.4 to 2.2 µs | 0.13 to 0.21 |
| A key such as `maxFlow` | 1.3 µs | 2.0 µs | 0.19 |
| 500 keys that are all read in another case | 0.31 ms | 0.67 ms | 0.88 |
| 500 unread keys with a capital letter | 3 µs | 90 µs | 3.9, but their bytes are charged 500 µs |
| A forbid that searches 1,000 strings for a string | 1.4 µs | 25 µs | 0.05 |
| The same for each of 1,000 strings, which is too costly for a request | 0.3 ms | 26 ms | 0.56 |

## What held

A predecessor of the fourth release, an upgraded one and a successor each had a successor with 4 members. Leases, freezes, quotas and a suspension applied, also to a request that was sent before the members started,
after a kill of all members, and after a wiped disk without `inherited-state.bin`. The released `request`, `verify` and `redeem` worked against them. A policy in force with an unknown annotation and an invalid literal blocked neither the switch nor a successor.

## Limits

- A permit on a whole group hid a misspelled name, and the proxy could not carry a string of digits. Both are [fixed](proposal-checks.md).
