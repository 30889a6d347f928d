# Policy evaluation

## Problem

Every member evaluates every request on its consensus goroutine. A request costs a member about 30 µs in all, 21 of
them for the signature. An early benchmark of plain Cedar gave 32 µs for 100 policies, which would double that.
Cedar also has no notion of reviewers, quotas or validity, and it allows when a `forbid` fails to evaluate.

## Speed

All figures are three runs on one core of a 32-core AMD EPYC with a load average near 60, so the spread is wide. They
come from a throwaway benchmark with the policies of `BenchmarkExecute`: one forbid for each action, and permits that
differ by resource scope. Plain Cedar got its entities prebuilt, which flatters it.

| Policies / actions | Plain `cedar.Authorize`, µs | Index by action, scopes matched in Go, µs |
|---|---|---|
| 50 / 10 | 8.0, 8.5, 10.0 | 1.4, 1.6, 2.0 |
| 1,000 / 200 | 116, 119, 137 | 1.6, 1.6, 2.1 |
| 1,000 / 1 | 314, 315, 316 | 7.2, 15.1, 15.2 |

The last row isolates scope matching, since the index does nothing there: 7 to 15 ns a policy against 315. The middle
row against the last isolates the index. Skipping a policy by its scope is sound because a scope cannot fail. The cost is
a second implementation of Cedar's scope rules, so `TestEvaluateAgreesWithPlainCedar` compares the two on random policies.

`types.NewRecord` sorts, hashes and clones its map. Compiling a policy now records which context fields it reads, and only
those are converted. For a 16 KiB context of 402 fields, evaluation takes 7.5 to 7.7 µs, against 159 to 163 µs when one
extra policy reads the whole context. This is also why `certificate.Context` keeps its encoded bytes and is not a map.

Of the remaining time in `Execute`, about 70% is in `Evaluate`, and a profile shows `NewRecord` and `Authorize` at about
a fifth each. Going further means our own evaluator of Cedar expressions. Not tried: it would save at most 2 of about
30 µs, and make replay depend on semantics that only we test. [Predicates](cpu-roofline.md#predicates-for-plain-conditions) later took the plain cases.

## Obligations

| Option | Verdict |
|---|---|
| A second configuration file, keyed by action | Two files can disagree, and reviewers could not depend on a Cedar condition such as `resource.critical`. |
| Pass the reviews in the context, and let the policy count them | The council could not tell "denied" from "needs reviewers", nor list who may review. |
| Annotations on permits, most lenient wins | Matches Cedar, where permits add up, but one broad permit would silently remove every review. |
| Annotations on permits, strictest wins | Chosen. An exception needs an `unless` on the strict permit. |

Leases and freezes are annotations and not reserved action names, so that a user's trace with an action called
`lease.acquire` gets no behaviour that their policy did not ask for. The block time is an attribute of
`Request::"current"` and not a context field: the context is the requester's claim, and a name could collide.

A typing error must not approve more. An unknown entity type in a `forbid`, and a near miss such as `@reviewer`, are
compile errors. In a `permit` an unknown type only grants less, so it is a warning.

## Hostile policy text

Members compile a proposed policy before anyone has reviewed it. cedar-go's parser is recursive with no depth limit, and
a Go stack overflow cannot be recovered, so 1 MiB of `(` was a risk to all members at once. We did not run that case
unguarded. Counting brackets was the first idea, but closing brackets inside comments defeat it. The check removes strings
and comments and then bounds each statement to 16 KiB and each attribute path to 16 steps. Compiling 1,000 policies takes
20 to 43 ms.
