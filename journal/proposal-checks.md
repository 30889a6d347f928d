# The checks of a proposal, for every client

**Problem.** Only the commands [checked a proposal](silent-restrictions.md) against the registry and for overridden attributes. A proposer and a reviewer who both
used the Go client installed a forbid that could never match, and registered a breaker that thereby stopped being `critical`.

## Options

| Option | Result |
|---|---|
| Deny such a proposal, as a rule of version 5 | The check is not bounded by the proposal. With 125,000 resources and the example policy, one core takes 0.47 s for a new policy and 0.69 s for a new ancestor, while a block may take a few milliseconds. Its guesses at misspellings would also be frozen for replay, and this very change had to improve one. |
| The same up to a limit, and a mark in the change set above it | A real registry is above the limit, so every client would still need the check by itself. |
| Refuse the signed request at admission | A faulty member could order what the honest ones refused, so the refusal would not be final. |
| Move the commands' code into `client` | Every device would link Cedar. A reviewer also cannot fetch parts that were uploaded under arbitrary IDs. |
| **Members check in a dry run, and the client asks a quorum before it signs** | Chosen |

A member has the registry in memory and the change set of each pending proposal, so nothing is listed over the network. The commands and the members share `policy.ProposalCheck`.
A review does not say what it reviews, so `Submit` asks about every approval, while `Review` knows the request and asks only about a proposal. A suspension or a revocation is never delayed.

The check guards against mistakes, not against administrators.

## Programs that sign by themselves

A program that used `Sign` and `SubmitSigned`, or the JSON API, skipped that check. Two of the rejected options were then built, because each covers the other's gap.

| Check | Covers | Gap |
|---|---|---|
| A rule of version 5, with a limit of work | Inherited attributes, which need no guess. It holds against faulty members, and against a change of an ancestor during the review. The denial is certified. | It stops after 5 ms of estimated work, which is 500 to 700 resources of three segments. An import usually repeats its mistake in every row. |
| The whole check at admission, beside the consensus goroutine | Everything that the commands check, in a registry of any size | The answer is `NOT_READY`, and the client waits for its timeout. A faulty member could skip it until the members [logged it](logged-proposal-checks.md). |

Members had no way to tell a mistake from an intention. Two kinds of change now say so, and the reviewer signs them with the rest. A flag in the request was rejected, because released programs could then not list the pending requests.
Requiring a mark of "checked" was rejected too, since it would stop every harmless proposal of a released client.

Above its limit the rule passes. Denying there would refuse a harmless import of 1,000 rows. `BenchmarkCheckOverrides` changes the ancestor of 20,000 resources, and takes 1.5 to 2.3 ms of the 5 ms that are charged.
The check at admission runs once for each change set and registry, and one at a time for each administrator. A change of keys or statuses never waits for it.

## Names that a permit on a group covers

A permit on all of `breaker` made a forbid on `breaker.opn` look deliberate. Such a name is now compared with those in the other policies and with the registered resources.
An earlier attempt was rejected because `rtu/ab12c` resembles `rtu/ab12d`. Only words count now: a segment with a digit, or one that differs in a label of one or two letters, is no misspelling.
If the right spelling is nowhere in the policy or the registry, nothing can show the mistake but a case of `policy test`.

## Strings of digits in the proxy

The proxy read `?serial=42` as an integer, which fails a restriction on strings. Accepting whichever type was approved was rejected: before rules version 5 the string `"7"` would then evade a forbid on `7`.
The route's `strings` fixes the type instead.

**Tests.** `TestProposalThatDisablesARestrictionIsNeitherProposedNorApproved`, `TestPermitOnAGroupOrAnAncestorHidesNoMisspelledName` and `TestProxyPassesAStringOfDigitsOnlyAsAString`. Each fails without its fix.
