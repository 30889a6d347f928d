# Context values of another type

**Problem.** Cedar's `==` is false between types, and the requester chooses the types. So the string `"07"` passed a `forbid` on `context.slot == 7`, and a
shell command then read it as 7. An [earlier fix](bugs/enforcement/exec-erases-parameter-type.md) covered only `exec`, and only the spelling `"7"`.

## Options

| Option | Result |
|---|---|
| Refuse more spellings in `exec` | It protects one kind of device, and the spellings have no end: `0x7`, `7.0`, `TRUE`, `[7]`. |
| A schema | Every existing policy would need one before the switch. |
| Record the literals' types for each context field of a forbid, and deny any other type | This was the plan. It denies `setting == "slot" && value == 7` for a setting whose value is a string, and misses `context.slot == resource.boot_slot` and `permit ... when { context.slot != 7 }`. |
| Guards written in Cedar, such as `context.slot + 0` | Cedar has no quantifier, so they cannot check the elements of a set. |
| A second pass that finds out whether the test was reached | It needs a second evaluator, whose work a requester could trigger. |
| **A guard that calls back into Go** | Chosen |

A test `t` is compiled as `guard.passes && t`, where `guard` is an entity of a type that no policy can name. Cedar asks the entity store for it only when the evaluation
reaches the test. The store compares the types of both operands at every depth, and has no such entity if they differ. A mismatch is then an evaluation error, as it always was for `<`.

- A test gets a guard only if its false result can loosen the decision. `permit ... when { context.slot == 7 }` still gives `no_permit` for a string, and costs nothing more.
- A field can have two types, as in `context.slot == 7` beside `context.slot == "all"`. Checking each test alone would deny every request there. Accepting both types would let `"07"` through again.
  So a mismatch is accepted if a matching policy compares the field with that type or, for a string, with that very string.
- The members enforce it, from rules version 5, since every client and device depends on it. A policy compiles under version 5 exactly if it does under version 4, so none blocks the switch.

## Cost

The figures are medians of five runs on one core of a shared Xeon, whose runs differ by up to a factor of two. `BenchmarkTypeGuards` times one evaluation.

| Condition of the forbid | Version 4 | Version 5 | Version 5, of the cost estimate |
|---|---|---|---|
| `context.a > 100`, which has no guard | 1.3 µs | 1.5 µs | 0.15 |
| `context.a == 7` | 1.3 µs | 1.4 µs | 0.13 |
| A set of four literals | 1.4 µs | 1.8 µs | 0.16 |
| An attribute with 1,000 items | 1.3 µs | 1.9 µs | 0.01 |
| 200 equalities | 10 µs | 25 µs | 0.33 |
| 20 searches of a context list with 1,000 items | 0.12 ms | 0.98 ms | 0.06 |
| 19 searches of that attribute for a value of another type | 3 µs | 0.57 ms | 0.72 |

A guard takes about 75 ns. Every shape stays within the existing estimate, so the estimates are unchanged, and no request becomes too costly at the switch.
`BenchmarkExecute` with 50 policies, none with a guard, gave 4.0 to 5.0 µs an entry before and 4.2 to 4.9 µs after, in five alternating runs.

The lab's policy and the example have no test that gets a guard. Both versions gave equal results for 200,000 requests of the lab's load, of which 19,846 were denied, and for the example's cases.

## What was wrong at first

- The first version missed an `if` inside an operand, and copied an attribute's whole list for each test. It now follows both branches, and copies no list.
- [A review](restrictions-review.md) found three more evasions, such as `"07"` against `[7, "all"]`. A string is now compared with every item, so the row for an attribute with 1,000 items holds only for other types.
- Two tests of costs sent a list to `context.a != 1` in a permit with reviewers, which is the evasion itself. They now compare with a set.

## Limits

Two strings that a device reads alike, such as `"all"` and `"every"`, still differ for the policy. No rule can know that, except [for their case](bugs/decisions/string-case-evades-forbid.md).
The lab's oracle uses plain Cedar, so it accepts a `policy_error` if each policy that it names fails there, or compares a context value of that request with another type.

**Tests.** `TestValueOfAnotherTypeEvadesNoRestriction`, `TestValueOfAnotherTypeIsDecidedAsBeforeWhereItEvadesNothing`, `TestTypeGuardsOnlyAddErrors` and `TestStringEvadesAForbidOnAnIntegerOnlyBeforeRules5`.
