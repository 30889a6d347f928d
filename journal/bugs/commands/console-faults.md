# The console misstates statuses, and has its secret in the address

**Found by** a model that tested the console in a browser.

**Symptom.** Fourteen faults. A copied address lets another user of the machine read as the auditor. Blocked, revoked and frozen requests have a wrong
status. Searches miss escaped values and a fleet's use. Lists report a lost quorum for 25 s after its return.

**Causes and fixes.**

| Fault | Cause | Fix |
|---|---|---|
| Secret in the address | It started every path. | The page moves it to its origin's storage. Only the page's code is served without it. |
| Escaped values | The text was package json's. | `FormatJSONForDisplay`. Dropping the escapes would let one value pass for two, so a value with `"` or `\` is in backquotes. |
| "any review" under a freeze | A forbidden request has no requirements. | `FormatRemaining` is empty for it. |
| "waits for you" under a lease | `GetProgress` asked only the policy. | It runs the decision's lease check, which costs a read one more evaluation. |
| The permit named for a denial | The policies were the pending entry's. | They are the decision's. |
| Fleets not found | The search ignored the counts. | It matches the words of those that are not 0. |
| A redeemed resource under a revocation | The entry listed the whole fleet. | It lists them by use. |
| Slow return after an outage | Timeouts counted as a read's cost. | The delay needs two slow reads outside an outage. |
| Uncounted reviews, dead links | The history asked about neither. | `ListCountedReviews`, and one more `GetHistory` call for access. |
| One approval on two pages | Duplicates were dropped within a page. | A pending entry is dropped if a newer page lists its decision. |
| "Deciding" beside "No quorum" | The last header stays recent for seconds. | Without a quorum of voters only later blocks count. |
| "revoked: the request is permitted"; an "unused" freeze | The page used the entry's reason. | It shares `FormatUse` with `get`, and says that the operation took effect. |
| Scrolling, a cut row | A refresh replaced the list; cells did not wrap. | Positions are restored; the status wraps. |
| Lost clicks | An update moved the button after the test's lookup, or replaced it between press and release. Users lost those clicks too. | Responses wait up to 1 s for a click to end. Tests click again; they aim anew only if the element moved before the press, and fail if it is covered. |

**Tests.** `status_browser_test.go`, `page_browser_test.go` and `TestHeaderFromBeforeQuorumLossIsNotDeciding` in `internal/console`.

[Random failures of the browser tests](../tests/browser-tests-share-deadlines.md) have their own entry.
