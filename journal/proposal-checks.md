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

The check guards against mistakes, not against administrators. A program that encodes and signs its requests by itself skips it unless it calls `CheckProposal`, as `--ignore-problems` does.

## Names that a permit on a group covers

A permit on all of `breaker` made a forbid on `breaker.opn` look deliberate. Such a name is now compared with those in the other policies and with the registered resources.
An earlier attempt was rejected because `rtu/ab12c` resembles `rtu/ab12d`. Only words count now: a segment with a digit, or one that differs in a label of one or two letters, is no misspelling.
If the right spelling is nowhere in the policy or the registry, nothing can show the mistake but a case of `policy test`.

## Strings of digits in the proxy

The proxy read `?serial=42` as an integer, which fails a restriction on strings. Accepting whichever type was approved was rejected: before rules version 5 the string `"7"` would then evade a forbid on `7`.
The route's `strings` fixes the type instead.

**Tests.** `TestProposalThatDisablesARestrictionIsNeitherProposedNorApproved`, `TestPermitOnAGroupOrAnAncestorHidesNoMisspelledName` and `TestProxyPassesAStringOfDigitsOnlyAsAString`. Each fails without its fix.
