# The API port

## Problem

A review by a model stalled a four-member council without any key. 17 connections to each member held all 4,096 call slots with calls that
sent no body. 50 connections that pipelined `GetCouncil` took the cores, since nothing limited valid calls. Reading found more of the kind: a full
connection table refused newcomers, one principal could fill the queue for read slots, and nothing kept bulk reads off a link that carries votes.

## Who pays

The first design was the obvious one: a connection becomes its principal's at the first valid signature, and that principal pays for all that follows.
It fails twice. Every certificate contains a signed request, and Byzantine members see all of them, so anyone could spend a victim's budget
by replay. And a gateway has many principals.

So the connection always pays first, and is refunded when work proves to be a principal's: a request that is not yet ordered or waiting, or a read
with a token, which only this member sees. What stays on the connection is overhead and refused input. A valid signature only moves that remainder from a
small shared budget to a larger one. `Machine.IsNewRequest` decides before the signature is verified, which put a lock around the deduplication window.

| Question | Options | Choice |
|---|---|---|
| A new connection beside 500 hostile ones from its address | Round-robin costs it a round of 500 for each step. A stack can bury it. | One turn for the handshake, a free credit for the first requests, and then least drawn first. |
| A full table | Refuse newcomers; time out idle connections; evict | Evict from the owner that holds most. Clients keep idle streams for failover, so a timeout would hurt them first. |
| A gateway that carries refused work | Slow the connection; refuse cheaply | A principal over its budget, and retries that the connection cannot pay for, are refused unverified at an eighth of the price of their bytes. |
| Which clients are at another site | A header, which a hostile auditor omits; address prefixes, which need configuration; the TLS handshake, which includes the client's CPU time | The kernel's round trip for the TCP handshake. Remote sites cannot be told apart, so they share one budget. |

## Stalled calls took three tries

`bulwark-lab run --members 4 --rate 500 --duration 12s --cold-rate 5`, with a 7 s `connection_flood` of 500 connections to each member, all on loopback.
The 32-core machine had a load average of 60 to 95 from other work, so CPU seconds are more reliable than latencies. With one such connection the members use 13 s.

| Charge | Members' CPU | Largest RSS | p99 |
|---|---|---|---|
| Bytes below TLS, and a unit in each handler | 56 s | 419 MiB | 6,902 ms, and a view change |
| Also each read above TLS | 44 s | 423 MiB | 1,384 ms |
| Also a high price for reads while over 3 calls are in progress (removed) | 41 s | 451 MiB | 929 ms |
| Instead, 4 units for each HEADERS frame as it is read | 18 s | 199 MiB | 46 ms |

One TLS record opens 250 streams, so metering below TLS cannot stop between them; the listener now serves TLS itself and hands net/http plaintext. Evicted connections came
back with fresh credit, so the excess repeated 500 times a second. The wrong guess was that a handler's charge would stop the reader: the third row suggests that net/http
reads many more frames before the first handler runs. The tests in simulated time passed with every row, because CPU time is free there.

## Results

The same runs, three of each. None had a view change or a failed request. p99 before the flood was 36 to 81 ms.

| Pattern | p99 in the flood | Longest wait | Longest wait of a new client | Members' CPU |
|---|---|---|---|---|
| `pipelined_reads` | 83, 115, 448 ms | 496 ms | 516 ms | 16–18 s |
| `stalled_calls` | 65, 67, 78 ms | 143 ms | 476 ms | 16–20 s |
| `pings` | 66, 68, 89 ms | 139 ms | 275 ms | 16–17 s |
| `reconnects` | 62, 67, 78 ms | 106 ms | 1,086 ms | 21–24 s |

Ten principals at 2,000 requests/s each stay under their budgets, so the pool decides their effect. In two alternating pairs of runs, the others' p99 was 71 and 565 ms
before this change, and 101 and 996 ms after. The second pair was short of CPU. In the first, the members used 48.1 and 50.4 CPU seconds.

## Known limits

- The initial credit is not drawn from the shared budget. An attacker that reconnects and spends it gets up to 500 × 32 units a second, about 1.6 cores of a member.
  Billing it would make a new client at the attacker's address wait 9 s instead of 1 s.
- Handshakes go before other draws from their address. Behind endless reconnects from its own address, a connection whose first message exceeds its credit gets no turn.
- Invalid signatures slow their whole connection, a gateway's too. Refusing by the name in them would let a forger lock out a victim.
- Responses to unsigned connections are limited by their 2,000 units a second at each member, not by the budget for other sites, so that failover does not wait behind an auditor.
- The pacing of remote reads is tested in simulated time. The detection of a remote client has not been tried on a link with real delay.

## Waiters

A review by a model found that one principal could fill the table of waiters, which had one limit for all: 2,600 waiting requests, retried 32 times each on
connections that then closed, made a member refuse every request. Dropping the waiters of closed calls was not enough, since open streams can do the same, and
32 copies of another's request excluded its own client. So the first open submission of a request is never refused, and each call has a reserve of 16 copies
beyond the shared limits.
