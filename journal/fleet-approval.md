# Fleet approval

Firmware for 200 devices took 200 requests and 400 reviews. One request had to name 2,000 resources, within an entry of
65,535 bytes and an input of 512 cost units, and each device had to redeem it cheaply.

## Where the names are

| Option | Result |
|---|---|
| A pattern or a prefix | Small, but reviewers would approve devices that they cannot list, including later ones. |
| Uploads, and a Merkle root in the request | No limit on the names' size. But the certificate alone would not show its resources, so `verify`, reviewers, search, exports and the second verifier would all need the parts. Not built. |
| A plain list in the request | 2,000 names of 14 bytes take 30 KB, and names of 29 bytes no longer fit. |
| A sorted list without each name's shared prefix and suffix | 2,000 numbered names take about 8 KB, however long they are. About 1,500 names with random UUIDs fit. |

Chosen: the last, with that limit stated. The suffix is for host names. Shared ends may not split a character, so the parser
validates only the added bytes: otherwise 8 KB from an unauthenticated sender would cost the validation of 510 KB.

The wire form is request version 2, not a reserved resource name in version 1, which a released `verify` without
`--resource` would have accepted. A released client fails on a whole listing that holds one such entry, so the listings
return fleets only on request. In Go it stays `RequestAction` with an empty `Resource`: reviews and cancellation needed no
second path, and code that compares `Resource` fails closed.

## What a device sends

A single approval is not in the state, and its redemption carries the certificate. For a fleet that would be 10 to 56 KB
and 21 signatures, 2,000 times. A Merkle path in place of the list would still carry the signatures, at 8 units or more.
So a fleet approval stays in the state until it expires, under a byte budget, and a redemption has about 190 bytes and costs
1 unit: 22 to 24 µs with its signature. Each use is a row of the existing table. A bitmap would be smaller, but a denial cites
the index of the earlier use.

For the same reason a history counts a fleet's uses and does not prove each: 2,000 certificates from 11 members are 55 MB.

## Evaluation

The first idea, an evaluation for each resource, does not fit. The bound of one evaluation under the example policy is 7 to
13 µs, a review can need five passes, and the charge allows 25 µs a resource. So resources are grouped by all that the
matching rules can read of them, and a group is evaluated once, or twice if freezes split it. A property test compares the
result with single requests for 13 kinds of condition.

| Estimate for 2,000 resources, of 50.6 ms | `like` splits every resource | `like` is part of the group key |
|---|---|---|
| The example's `lease.acquire` | 42.6 ms | 19.9 ms |
| One `resource.path like` | 25.5 ms | 3.9 ms |
| The same with two forbids | 36.3 ms | 7.1 ms |

Two wrong guesses showed in `BenchmarkFleetCost`, as refusals. Reading the path was thought rare, and the example policy does
it. And a request left room for its reviewers' evaluations even when no policy asked for reviewers.

The charge depends only on the number of resources. An exact one would need the grouping, about 1 to 5 ms, before the
signature is checked. It overcharges: the measured times are 2 to 16 ms of 51. The grouping first ran while a block was
verified, off the consensus goroutine. That time feeds the estimate of the council's capacity, which any principal could
then have lowered, so it moved to execution.

An entry holds 8 effects, and a fleet can have 16,000. The entry gets a summary, and replay evaluates the policy again for a
fleet with effects. That is the one exception to replay without evaluation.

## Tables that one principal could fill

| Table | Before | Now |
|---|---|---|
| Pending actions | One budget, so a backlog denied a responder's urgent request, and an engineer's 211th denied their urgent ones | Three budgets, and no total for responders |
| Redemptions | One device with a permit could add all 4 million rows | The second half is reserved |
| Leases, freezes, quota counts | 128 reserved rows each once the shared rows were used: too few for any real fleet | As many as stay free, so n principals leave 1 / (n + 1) |
| Uploads, proposals | Limited for each administrator, with no total | Unchanged |

A backlog never denied requests that need no review; a test now says so. Owning every row from the first would be simpler,
but would add an owner to each of the 1.8 million uses that 2,000 redemptions a second keep alive.

## The full-size run

`TestFleetIsRedeemedOnceByEachDevice` has 2,000 devices fetch the certificate and each redeem it twice at once, over 2 s,
beside 2,000 other requests a second. The leader is killed in the middle.

| Members | Machine | Redemptions | View changes |
|---|---|---|---|
| 7 | 32 cores, load average near 95 | Each once, in 2.03 s | 1 |
| 31 | The same at 55 to 105, at the lowest priority | Each once, in 14.3 s | 12, with members late by up to 450 ms |
| 31 | The same with about 20 idle cores at the start | Each once, in 2.06 s | 1 |

`audit replay --full` reproduced each log. The starved run shows a limit of the timeouts, not measured apart from the fleet.
