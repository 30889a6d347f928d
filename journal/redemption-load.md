# A load in which devices redeem the approvals

Status: the lab has the load and the check. This entry is the baseline, in which a redemption embedded its certificate. It now [cites its approval](redemption-citations.md).

## The problem

Every benchmark stopped at the certificate. A device redeems each approval, and a small driver that did so showed a third of the actions failing at 2,000 a second.
That driver called the client directly, so it lacked the confirmation that package `enforce` makes beside each redemption, and it checked nothing.

## Choices in the lab

| Question | Choice | Rejected |
|---|---|---|
| How does a record get the ID of a redemption, which `enforce` chooses and keeps? | The device's signer parses what it signs. | Returning the certificate from `Guard.Redeem` changes a public API, and a denial or a timeout would still have no ID. |
| How are the calls counted? | `client.Options.OnCall`. Each record holds the calls since the previous one, so histories add up. | A load machine cannot read the members' metrics, and a dialer sees only TLS. |
| Whose client does a device use? | Devices have their own. | A requester's client has just verified the approval's QC and caches it. |
| Which delays? | The limit times the cube of a uniform number. The limit is a quarter of the run, and at most a minute. | With uniform delays of a minute, a run of 30 s never reaches the full load. |
| What is a denied redemption? | An infinite wait, unless the lab caused the conflict. | Counting it as an answer would reward a council that denies everything quickly. |
| Which QCs does a generated history embed? | One for each block. | One for each batch of 512 is cheaper to generate, but would flatter compression and any cache of QCs. |
| How does the lab drive released members? | `init --rules 4`, their own `members`, and this `run --council`. | Engineers could stand in for devices on a released genesis, but the two loads would then differ. |

Single use is checked twice: from the responses alone, and from the log alone. The log is then compared with what each device was told.
`TestUseChecksFindEachViolation` plants 16 violations. The log's check is part of `Ledger.Append`, so `test/promises` runs it too.
The policy oracle covers fleets and reviewed actions, but not the policy's decision on a review or a use.

## Roofline

The figures are for 31 members on one machine with 32 virtual cores of an AMD EPYC. On one idle core, `certificate.VerifyBatch` takes 32 µs for one
signature, 352 µs for 21, and 15.6 µs each for 128. SHA-256 of a redemption takes 1.6 µs.

| For one member | A request | A redemption | A redemption that cites by index, by estimate |
|---|---|---|---|
| Signatures | 1, in the block's batch: 16 µs | 1 by itself and 21 of the QC: 384 µs | 1 in the batch: 16 µs |
| Bytes of the signed request | 250 | 2,470, of which 1,408 are signatures | About 200 |
| Other calls, for the whole council | None | f + 1 = 11, whose answers each carry a certified header of 1.6 KB | The same, unless they are batched |

A fleet's redemptions carry no certificate, and are 18% of this load. A mean redemption therefore needs 320 µs of signatures at each member, or 10 ms in all.
**The 32 cores cannot exceed 3,200 redemptions a second, even with no other work.** At 5,000 actions a second a member has 206 µs for each request and its redemption together.

## Measurements

Each run offers 10 s of load to a new council without a WAN, with `--timeout 5s`. The two programs alternated under one load generator.
The first run of each had the longest waits for the host's cores. No run had a violation or a view change.

| Load | Figure | 12dbf6b1 | This commit |
|---|---|---|---|
| 2,000/s | Requests' p99, ms | 48, 40, 39 | 41, 40, 40 |
| 1,000/s, `--redeem 0.9` | Requests' p99, ms | 5.6% fail, 447, 277 | 2,318, 225, 244 |
| | Redemptions' p99, ms | 1.1% fail, 429, 287 | 1,499, 248, 272 |
| | Calls a redemption | 5.0, 5.7, 6.1 | 5.5, 6.4, 6.2 |
| | Bytes an entry on disk | 572, 563, 556 | 566, 555, 558 |
| 2,000/s, `--redeem 0.9` | Failed requests | 31%, 24%, 24% | 29%, 24%, 23% |
| | Failed redemptions | 17%, 12%, 12% | 14%, 11%, 11% |

The rows below are single runs of this commit with `--redeem 0.9`, for 12 s unless they say otherwise.

| Load | Requests' p99 without redemptions, ms | Requests' p99, ms | Redemptions' p99, ms | Calls | Bytes an entry |
|---|---|---|---|---|---|
| 500/s | 38 | 77 | 82 | 9.9 | 573, against 151 without |
| 500/s for 40 s, with delays of up to 40 s | | 54 | 59 | 10.6 | 791 |
| 300/s on the national WAN | | 90 | 94 | 7.6 | 697 |
| 1,000/s on it | 71 | 599 | 419 | 2.2 | 624 |
| 2,000/s on it | 72 | 28% fail | 21% fail | 1.5 | 609 |
| 500/s on it for 20 s, with the leader killed | | 230 | 217 | 4.6 | 693 |

`audit replay --full` of a generated log of 300,000 requests ran at 424,000 to 436,000 entries a second. With 230,000 redemptions more it ran at 62,000 to 66,000, which is 0.14 of that.
That log has 935 bytes an entry, and took 69 s to generate instead of 6 s.

## Profile

At 500 requests a second, the uses raise the members' CPU time from 78 to 235 s in a run. That is 865 µs for each redemption at each member, 2.7 times the roofline.
The machine was about half busy, and the profiler ran.

| Members, at 500/s | Share |
|---|---|
| The QC in the redemption (`authenticateApproval`) | 43%, or 520 µs a mean redemption |
| All other signatures | 13% |
| System calls | 10% |
| The HTTP/2 server, for streams and calls together | 6% |
| The policy and the table of uses (`decideUse`) | 1% |

The load generator's time rises from 5 to 32 s, or 4.6 ms a redemption. Its profile is from a run at 1,000/s that overloaded the members.

| Devices and requesters, at 1,000/s | Share |
|---|---|
| HTTP/2 requests and responses (`callGetCouncil`, `doRequest`, `readLoop`) | 37% |
| The requesters' submissions | 14% |
| The devices' submissions (`RedeemResource`) | 12% |
| QCs, of approvals and of responses; this overlaps the other rows | 10% |
| Reading `council.json` and its record for each redemption (`loadPin`, `confirmPin`) | 6% |

## What this means for the redesign

- The QC is the first limit. Members keep no cache of verified QCs, and `findBatchCheck` leaves the device's own signature out of the block's batch.
- The calls are the next. The members' HTTP/2 server takes at most 240 µs a call, so 11 calls take up to 85 of a member's 206 µs. The devices' side runs on the same cores in the lab.
  `GetCouncil` sends the certified header with every answer, whether or not the caller needs it.
- The calls are already shared. Redemptions on one client join the next round of confirmations, so a busy gateway on a WAN makes 1.5 to 2.2 calls each.
  A device with a client of its own makes f + 1: 3.00 with 7 members and 100 clients. So measure any batching with `--clients` too.
- Short runs flatter the disk figure. Redemptions that follow their approvals closely repeat a QC within one frame, which compresses. Use `--redeem-delay 1m` or a generated history for that figure.

## What failed

`--clients 1000 --redeem 0.9` with 31 members exceeded a limit of 20,000 file descriptors, first with 1,000 devices and then with 500. The guess was 11 connections for each
device, but with 7 members a device held 5, not 3. A likely cause is that a confirmation which takes over 180 ms asks every member. That load is not measured.
