# The independent check

A model that had written none of the product listed the promises of the starting design and the manual
([docs/threat-model.md](../docs/threat-model.md)), and wrote `test/promises` without reading `internal/lab/check`.

## Design

| Question | Choice | Why |
|---|---|---|
| How to judge concurrent answers | Replay the log through a sequential model, and check that the log's order respects real time | The log names the linearization, so the check is linear. A search such as Porcupine's would not finish on millions of operations. |
| Which policy | Six Cedar policies, restated as Go code | An oracle that calls Cedar shares its bugs, and cannot model reviews, quotas or leases. |
| How many load machines | One process, with a client for each site | One clock makes real-time order exact. Its waits are therefore not per-site latencies. |
| Client or raw calls | Both | The client hides one member's wrong answer by asking another, which is its job. |
| How to read logs | Through the audit API: entries once, and every member's leaf hashes | It works across machines, and checks what an auditor would see. |
| How many faults | f Byzantine members all the time, and up to f other faults, or a full outage, on top | Safety must hold when progress cannot. So the only liveness check is an answer within a minute. |

Every check reports how many cases it saw, and the tests plant 31 violations in a real record.

## Findings

| Finding | How it was found | Cause | Fix |
|---|---|---|---|
| A client was told "refused, nothing was logged", and the request was **approved** later | 4 cases in the first run at 31 members, and 1 in the second | Members refused a suspended principal at admission. A member that had not yet seen the suspension kept the request, and it was ordered after the resumption. | Such requests are ordered and denied, at most 20 a second at each member. Only a revocation, which is permanent, is refused. |
| A member said "not found" for an entry certified long before | Reading the code for the bound on stale reads, then a failing test. Two runs had not hit it. | Freshness was the local time of the last commit, which is recent while a resumed member commits old blocks. | The tip's block time must be recent too. The load now reads a tenth of its entries just after the bound. |
| 116 requests waited 25 s, of which 21 s on a council with no censor | The longest wait in a run with no violation | The client's hedge budget kept the debt of a burst after its capacity had shrunk with the rate, so it sent no copies for minutes. | The debt is bounded by the capacity, and an overtaken call is resent for free. In the test the wait fell from 27.6 s to 3.4 to 5.3 s, and that in the next fault from 25.9 s to 0.13 s. |
| Three correct leaders in a row were replaced when a quorum returned to a backlog | Member logs of the 8-minute run, on an overloaded machine | Resent timed requests used up their senders' tokens at the leader. | See [liveness.md](liveness.md). |

For the first finding, the alternative was to document that a refusal is not final. That would have weakened a promise to
fit the code. Logging every request of a suspended key would let a stolen one fill the log, hence the rate limit.

Two attempts at the third failed. Bounding the debt by exactly the capacity forgave a slow client a little with each
call: 84 submissions in a stall, against the limit of 60. Refunding the copies of a call that got a prompt answer left the
wait at 27 s, since the first copy still needed a token.

The limits that remain are in the threat model: reads of absence are up to 3 s stale, and a signed request cannot be withdrawn.

## Runs on one machine

All ran on a 32-core machine that other work kept at a load average of 45 to 90, so their waits measure nothing.

| Members | Seed | Rounds | Rate | Operations | Violations |
|---|---|---|---|---|---|
| 31 | 2 | 3 × 15 s | 500 | 25,361 | 4, the first finding |
| 31 | 3 | 3 × 21 s | 600 | 46,844 | 1, the same |
| 31, after the first two fixes | 11, 12 | 3 × 20 s | 1,000 | 73,933 and 73,994 | 0 |
| 7, in five `bulwark-lab members` processes | 5 | 24 × 20 s | 2,200 | 1,304,068 | 0 |
| 31 | 21, 22 | 4 × 15 s | 2,000 | 147,709 and 148,291 | 0; seed 22 showed the third finding |
| 31, after the third fix | 22, 31 | 4 × 15 s | 2,000 | 147,611 and 148,223 | 0; seed 22's longest wait fell from 28.2 to 6.4 s |

## Runs on six machines

Both had five 8-core member machines and one load machine, on a tunnelled network with the national round trips.

| Commit | Seed | Rounds | Operations | Violations | Longest wait |
|---|---|---|---|---|---|
| `1f25ce3` | 2 | 3 × 20 s | 148,552 | 0 | 10.7 s |
| `ae61880` | 1 | 40 × 30 s | 2,963,375 | 0 | 27.0 s |

The long run was made once. No member stopped by itself, and the largest used 251 MB. What it leaves open:

- Its p99 wait of 15.1 s and its longest of 27.0 s exceed the 10 s outages. [liveness.md](liveness.md) has the causes.
- Commits after `ae61880` were not in it. They include `31df038`, which changes when the client opens connections, and
  refactoring of the member, the transport and catch-up.
- Power loss was the lab's emulation, and the membership never changed.
