# An approval's status, in one place

**Problem.** Four pieces of code derived what became of an approval, and they disagreed on fleets. Members sent only the number of single
uses, so `get` counted revocations as redemptions. `describe` now has the one derivation, and the subject and text of an entry.

## Trusting the state of each resource

| Option | Verdict |
|---|---|
| The union of the certificates of all uses | 5 MB from each of 11 members for a full fleet |
| The least that f + 1 members report, as before | One liar can call a redeemed resource unused, and `get --unused` would have it requested again. |
| f + 1 equal answers | Honest members differ while a fleet is being redeemed. |
| One byte for each resource; if f + 1 answers differ, f + 1 equal answers at a certified log size | Chosen. One round when the fleet is idle, and three otherwise. |

`blocking_reason` comes from the state machine's own checks. It ignores the policy, which depends on who redeems, and `audit report` has no
state and lacks it. A key of a suspended principal keeps its own status in JSON, since that is what a resumption restores.

## Requests from before `--since`

| Option | Verdict |
|---|---|
| Always start 37 days early, the longest review and use | A report of a day would read 38. |
| Fetch each earlier request by index | A bisection each, and a busy range starts with tens of thousands. |
| A first pass that finds them, to keep log order | It doubles the cost of every report, and delays its first row. |
| Collect their keys during the scan, and scan again from the earliest time in their IDs | Chosen. It costs nothing if there are none. Their rows come last. |

`--from` still selects by the request's index, so that consecutive index ranges list each request once.

## Fleets in Parquet

A list column was there already, and a query on `resource` still missed fleets in silence. A row for each resource makes that query right. Its price
is that `count(*)` counts a fleet once for each resource. The schema is unchanged, so a half-rewritten export can be queried. CSV kept its JSON array at first, since a
chunk was encoded in memory; the [review](fault-review.md) changed both.
