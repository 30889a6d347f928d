# The state of a lease or a freeze, and the cause of a denial

A model found these in a trial of the commands and the console. Each status described the approval or the entry, where the user asked about the present.

## Leases and freezes

An ended freeze read `unused`, a revoked lease that still blocked others read `revoked`, and one that ran out read "expired unused". A device can still redeem such an approval, so it has two
independent states. `use` keeps the one, with `applied` for "neither redeemed nor revoked", and `operation` has the other.

There are two states, `active` and `ended`. A third for "ended early" was dropped: the state forgets a lease at its end, and the log has no index by resource, so `get` could not tell it from an expiry afterwards.
The state had only the expiry of a freeze, so one that was ended and started again looked like a renewal. From rules version 5 each row also has the index at which it started. A table
of its own would have been simpler to add, but the cost of an operation is charged for one row. A report follows the releases in its scan, whatever its filter, and keeps a row open while the lease lasts.

An end before version 5 stayed invisible, because the snapshots of those versions are certified and cannot gain a field. Only the log has it, and no index leads from a resource to its entries.

| Option | Verdict |
|---|---|
| Take an equal expiry as proof that a freeze was never restarted | A restart in the same block has the same expiry, and a renewal has another. |
| Search within the call | A freeze may last 30 days, which is 780 million entries at 300 a second. |
| One table of all ends since the oldest open approval | A principal who may take leases can invent names without bound. |
| One search in the background for each approval that is asked for | Chosen. A call waits 1 s for it and then omits the state. A member keeps 1,024 results. |

The state now has the index of the switch, so a search ends there, and a council that began with version 5 never searches. Nor does it for a lease that was never renewed, whose row names its approval.

## Causes

| Option | Verdict |
|---|---|
| Record the holder and the resource in the entry, from rules version 5 | Released programs refuse a new field. In `reviewers` a holder would gain the right to read the entry, and in `effects` they would print a lease that was never taken. No older entry would gain. |
| A dry run, as `request` did for fleets | Only the requester may run it, so neither the console nor `get` for an auditor could. |
| Members explain in `GetHistory` | Chosen. A denial that cites its lease is explained from that entry, for every rules version. The others come from the state. |

The limit is that of the state. Once a freeze has ended, the denial of a fleet still names the forbid, but no longer the resource. The decision of a reviewed request cites its pending entry and not the
lease, so its holder is named only while that lease lasts. A lease that is newer than the denial is never named.

`History.DescribeStatus` now gives the status and its sentence to both the commands and the console, whose script had derived its own.

## Filtered rows

A row had room for 200 bytes of a bulk import, or 30,000 in CSV, and showed the first changes. It now shows those that the filter matches. The same held for a fleet, whose row named its first and last resource.

A filter tested only entries with a request, so `--resource` omitted the registrations of the genesis and an inherited lease. `--principal` had the same gap, and both missed inherited freezes and quota uses.
`--action`, `--outcome` and `--break-glass` test fields that those entries lack. `TestFilterMatchesTheGenesis` and `TestFilterMatchesRegistrationsAndInheritedRows` cover them.

## The console

| Fault | Cause | Fix |
|---|---|---|
| `breaker/north/7` found `/70`. | Terms matched anywhere. | A number, and each segment of a term with a slash, match whole. Whole words everywhere would lose `flood` and the prefix of a digest. |
| `#42` hid the requests with that text. | The lookup replaced the search, also if it was refused. | The entry leads the results of the search. |
| A value with `"` and a backquote was not found. | It is shown with JSON escapes. | A term also matches in that form, which covers diffs too. |
| Urgent reviews were unmarked, and last. | The list had log order, and no column for flags. | They are marked and come first, also in `bulwark pending`. |
| A link in a chat gave 403. | Every request from another site was refused. | A top-level navigation to the page is served. Frames and the data routes stay refused. |
