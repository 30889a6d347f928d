# Citing an approval by its leaf

Status: built, in rules version 5. [The baseline](redemption-load.md) has the load and the roofline, and [the witness](redemption-witness.md) is the design that lost.

## The problem

A redemption embedded its approval's certificate. Each member verified 21 signatures for it and stored 2,470 bytes, and a council of 31 failed a quarter of the actions at 2,000 a second.
A member needs only to know that the log holds that entry. It cannot read its own log for that, because the decision would then depend on its disk.

## What the state keeps

| Option | State for 15 minutes of an incident, the default validity | Verdict |
|---|---|---|
| Each recent approval, so that a use has only an index and a hash | 1.6 million rows of about 330 bytes: 530 MB in memory and in each snapshot | Rejected without building it. A bound of 32 MB would cover under a minute, and a flood of large requests a few seconds. |
| The same, refilled from the log as the window of IDs is | None in snapshots | Rejected. A shard or a mirror's state would need the log from before its snapshot, and the audit commands a lookup for each use. |
| Roots of subtrees, with a path in each use | Small | Rejected. It logs about 600 bytes a use, and a subtree that is not complete yet needs a second mechanism. |
| The leaf hash of each recent approval; the use repeats the entry | 44 bytes a row, whatever the request's size, and at most 46 MB | Chosen. A block still explains itself, so replay, catch-up, search and export did not change. |

The repeated entry is the price: a use takes about 290 bytes on disk, of which 64 are the requester's signature. Hashing the entry without it would save 13% of the log.
The row would then no longer be a leaf of the log's tree, which an auditor can check, and the target was met without it.

| Question | Choice | Why |
|---|---|---|
| Where the citation goes | In the `certificate` field of a request of version 1, with another magic | Released programs treat that field as opaque, so their `get` and `search` still parse the log. The digest omits it, so a retry may switch forms. |
| Which row a full table drops | The oldest: a row lasts 2^20 entries | Dropping the first to expire lets a flood of 30-day approvals displace all others for a month. Dropping the last to expire sends every honest use to the slow path during a flood of short ones. |
| An approval without a row | A proof entry, as for a retired membership | That path and its tests existed. It covers long use windows, the upgrade, expired approvals and floods alike. |
| A forged citation | Refused | A logged denial would spare a lagging member its wait. But auditors read a use's subject from the entry that it repeats, and a fleet's uses have already [misstated one](bugs/decisions/refused-fleet-use-misstates-target.md). |
| When a row expires | At the end of a block | With the new block's own time, a leader would skip a use that a follower with the same committed state is timing it on. |
| How a client learns the rules version | It tries a citation, and after a refusal the certificate with the same ID | No answer that a submission waits for has the version, and one member could lie about it. An older council costs one refusal and one signature a minute. |

**Floods.** The range is 28 minutes at 300 requests a second with redemptions, 4.3 minutes in an incident, and 87 s beside a flood of 12,000 entries a second.
A use after that is decided in the same way, and costs what every use did before. An attacker gains no more from that than from the flood itself, and could already embed certificates.
The client sends the certificate of an approval that is over an hour old, so that its use needs no member's disk.

**Released clients** embed the certificate. A member looks its leaf up first and skips the QC, so they cost the bytes but not the signatures.
Only the origin verifies it. Without that, a principal could send an invalid QC just before the expiry, and the peers, which read it afterwards, penalized the honest origin as a forger.
The flag that an input's signatures are verified had covered the QC too. It could not stay so: an input that was admitted by its row would have passed for verified once the row was gone, and its block would have been invalid for the other members.

**A member that lags** behind the approval's block waits up to 200 ms for it, and then answers `NOT_READY`.

## Each change's gain

The first step was measured with 31 members on 32 cores, in single runs of `bulwark-lab run --redeem 0.9 --duration 10s`, against three runs of its parent.

| Program | Actions a second | Requests' p99, ms | Members' CPU time, s |
|---|---|---|---|
| With certificates | 1,000 | 343, 221, 313 | 287, 277, 287 |
| With citations | 1,000 | 43 | 151 |
| | 2,000 | 57 | 197 |
| | 3,500 | 280 | 245 |
| | 5,000 | 4.8% fail | 310 |

Its profile had 15% in `Execute`, mostly for uses, and `audit replay --full` ran at 0.65 of its rate without redemptions on 4 cores. The later steps were timed with
`go test ./internal/state -run '^$' -bench Redemptions -benchtime 1x`, in µs for a request and its redemption without signatures. These are single runs on a shared machine, whose noise is up to a quarter.

| Change | `ApplyBlock`, blocks of 4 entries | `Execute`, blocks of 40 | Snapshot, bytes a pair |
|---|---|---|---|
| Citations | 17.6 | 15.9 | 76 |
| A block appends to the storage of its parent, if no sibling has | 13.4 | | 76 |
| Uses in one tree by expiry and index, without pointers, written in batches of 256 | 6.5 | 11.9 | 49 |
| A replay reads the index and the expiry of a use without parsing it | 2.7 | | 49 |
| The estimate of a use is cached | | 11.7 | 49 |
| A use costs one unit, and so is evaluated before `Execute` | | 2.8, from a profile | 49 |

The last step moves work off the consensus goroutine, and saves none: with `Preverify` the pair takes 19.5 µs before and after it. It also doubles the uses that a block and a principal's budget hold.

## Against the targets

[The manual](../docs/performance.md#with-redemptions) has the figures of `4ce94d88`. They alternated with `6ec4fe5f`, which embeds certificates as the fourth release does. That program failed
25 to 27% of the requests at 2,000 a second on the WAN, and had a p99 of 237, 183 and 251 ms at 1,000 without one. Without redemptions its p99 was 82, 72 and 71 ms, and its members took 167, 144 and 139 CPU seconds, against 158, 149 and 161.

An earlier sitting alternated `12dbf6b1` with `75150ddd`, on a host that withheld 7 to 74 CPU seconds from a run. The release failed 43 to 556 requests at 1,000 a second. The new program had a p99 of 1.5 to 4.2 s at 4,000, and failed 5 to 11% at 5,000.

Disk and replay meet their targets, and both waits miss theirs. On the WAN the redemptions raise the members' CPU time from about 155 to 238 s, and that of the load from 11 to 44 s, so the 32 cores are nearly used up. Part of the requests' p99 was [a fault of the lab](cpu-roofline.md#the-labs-reviewed-requests).
Snapshots grow by up to 46 MB even without redemptions. No run was long enough to show what that costs. `TestPromises` still embeds certificates.

## Wrong guesses

- I sized the table for a validity of 5 minutes. The default is 15, so the older table of uses was the larger problem: 1.8 million rows in two trees with string keys during an incident, close to its shared limit.
  A run of 10 s shows none of that.
- I expected the copy of an open chunk of 256 rows in each block to be negligible. At 300 requests a second a block has 4 entries, and that copy was a quarter of a replay's serial time.
- Caching the estimate gained nothing at first. A use was charged 20 µs for its row, which made it two units, and only inputs of one unit are evaluated early.
