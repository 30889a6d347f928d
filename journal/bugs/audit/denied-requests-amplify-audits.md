# Denied requests cost every later audit gigabytes or minutes

A model that tested the release found three ways in which any principal could do that.

| Requests | Cause | Fix | Test |
|---|---|---|---|
| Proposals with 10,000 tiny changes | A scan parsed and described each before the filter, and held whole chunks of them. | A denied proposal stays encoded, also in a subject and in a report's row, and is parsed for one test or one output. The diff is built only for output. | `TestScanHoldsNoParsedFormOfADeniedProposal` |
| An attestation with an RSA key of 116,000 bits | The diff verified it, with no limit. | RSA keys have at most 4,096 bits, and a chain at most five authorities. | `TestLoggedAttestationBoundsTheWorkOfItsVerification` |
| Reviews of invented IDs | Each made the linker read ten minutes of the log. | A report looks up no refusal. Other commands have a budget of log time for each signer, beyond which its refusals match every name, with a warning. | `TestRefusedReviewsOfOnePrincipalCannotForceAScanOfTheLog` |

A first budget counted only the windows. Thirty invented IDs then still cost 5 s, since finding the ends of a window takes about 0.15 s. So those searches and each miss now count too.
One budget for the whole command would have let one principal remove the targets of everyone's refusals. A filter by principal cannot skip a lookup, because the cited request may be a proposal that changes that principal.

Printing a proposal that was denied at once still verified its attestations. The audit commands now describe it without them, and say so (`TestExportVerifiesNoAttestationOfAnUnreadProposal`).
