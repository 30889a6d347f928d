# Access that ends on time

## Problem

A trial of the council as an access team would use it found that a contractor's access could end only if two administrators acted at that moment, and that an on-call rota needed two of them for every shift.

## Where the time is read

The status or the roles of a principal are read in about 60 places, in the state machine and in the API. Five caches are keyed by the registry's address: costs, evaluations, fleet groups, checked change sets and their denials.

| Option | Verdict |
|---|---|
| Each rule compares the period with the block time | Every present and future rule can forget it, and each cache can outlive a bound. A cached evaluation with an expired role would also split the members, since only some have it. |
| A lookup returns a view of the principal at the block time | The caches have the same fault, and reviews compare principals by address. |
| The first block past a bound logs an entry that changes the registry | It needs a new kind of entry, and a limit for each block, during which expired access would still work. |
| The first block past a bound replaces the registry, without an entry | Chosen. No rule changed, and every cache ends as it does after a governance change. |

The registry has one row for each principal with a bound ahead, ordered by time. A block without a transition reads the first row.
`BenchmarkTransitions`, on four shared cores, three runs each: starting a block takes 0.7 µs without a transition, 2.5 to 2.8 ms if 4,000 principals expire together, and 3.7 to 3.9 ms for 4,000 keys.
The guess had been 80 ms for the keys, from the cost model's bound of a row. So the work has no limit for each block.

One cache needed more. A voter checks a change set in the committed state, and reuses the result if the registry is the same. A period inside the change set can end between that check and the block, so the result now also records its time.

The log's time can lag behind the wall clocks after a suspension of all hosts, and that lag can shrink again. A start is compared with the earlier time and an expiry with the later one. An expiry can therefore be undone, for which the ordered rows are useless, so a change of the lag scans all principals.

A log that is [ahead of the clocks](time-discontinuity.md) started a period early by its lead. With a lead of an hour on real members, a principal was approved half an hour before its start.
A member now logs a lead as a negative lag, and a start is compared with the time that f + 1 clocks show. The same mistake was in a policy's time window, and in a later use window for a device without package `enforce`. Both follow the lead now.
Expiries needed no change, because an early one is the safe error. An enrolled key's delay is a duration in log time, and so is right as it is.
Freezes are read at the log's time, since their rows may be gone at an earlier one. Until the statements are logged, about a second after a restart with corrected clocks, a period still starts early; a later redemption sees the right status.

## Cost to the main job

The parent of `1bc0bfa7` against itself with that commit and `545b9b36`, which hold the state machine's periods and [assertions](hardware-keys.md). The runs alternated on a shared host with 32 cores, and no principal had a period.
`bulwark-lab run --wan examples/national-wan.json --duration 10s --seed 5`:

| | Before | After |
|---|---|---|
| p99 in ms | 374, 75, 84 | 89, 77, 82 |
| CPU seconds of the members | 172, 171, 181 | 180, 177, 180 |
| `BenchmarkExecute`, 50 policies, µs an entry | 7.0, 5.5, 5.2 | 4.9, 5.0, 5.8 |

The host's contention caused the 374 ms. The p99 shows no difference. The median of the CPU time is 4% higher and inside the range of the earlier runs, so three runs cannot exclude a cost of that size.

## The format

Adding fields to `put-principal` would have let any earlier program, and any import from HR, erase an expiry or a rota without naming it. Periods and grants are separate kinds of change, with their own staleness.
Earlier rules versions must still treat those bytes as malformed. The cost of an inline change set was cached without its rules version, because all versions had parsed one alike; that would have made an old block's cost depend on the cache.

## Too few administrators

An exact check would count the administrators at every future bound, and so allow a handover in which one starts as another expires. Its last interval still needs a threshold of administrators without any expiry.
The chosen rule counts only those, and only if they are active now. It is one counter, and it does not rely on a key that nobody has used yet. A suspension without review must also leave enough of them: otherwise a stolen key could suspend the permanent administrators, and wait for the others to expire.

## Rotas

| A rota replaces | Fault |
|---|---|
| All grants of its principals | Importing April in March removes the person who is on call now. |
| Everybody's grants of its roles in its time span | One row for one contractor ends every other contractor's grant of `engineer`. |
| Its principals' grants of its roles, from its first start on | Chosen. Someone who has left the rota keeps their shifts, so the import names them, and a flag ends those grants. |

A warning for each expiry would be one for each shift. `doctor` and `notify` report only a role that loses its last holder.
The notifier stops when its key loses a role, so that it skips no event. It would have stopped at the end of every shift, and now requires only permanent roles.

## Mistakes

- The API tested for `suspended` by name, so an expired signer's requests would have been ordered without the rate limit of a suspended one's.
- The test of a halted council expected a refusal that names the expiry. The member answers "not ready" instead, which is right: a block that it lacks may have extended the period.
