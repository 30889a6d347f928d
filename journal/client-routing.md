# Routing in the client

**Problem.** The routing had 42 constants, and its rules against a withholding member needed 100 calls a second. With 1,000 clients at
2 calls a second and ten withholding members, the p99 stayed at 265 ms for as long as the fault lasted. It replaces the rules in
[client-api.md](client-api.md) and [faulty-preferred-member.md](faulty-preferred-member.md).

## Designs

Both have one budget, one hedging path for writes and reads, and a fixed pool of f + 1 members.

- **Score** (kept): one score a member, from latency, silence and a penalty, and one switching rule.
- **Leader copy** (`experiments/client-leader-copy.patch`): each request also goes to the member that the nearby one names as leader.

31 members on a 32-core AMD EPYC, national WAN, 2,000/s, seed 1:

    bulwark-lab run --wan examples/national-wan.json --faults examples/faults/members-fail-clients.json \
        --duration 37s --cold-rate 10 [--clients 1000]

The table has the p99 in ms over all sites, one figure a run. The faults hit ten members each, a whole site among them.

| Clients | Routing | No fault | Withhold | Delay | Corrupt | Submissions a request | MiB between sites | Longest cold wait, withhold; delay |
|---|---|---|---|---|---|---|---|---|
| 5 gateways | Old | 85, 95 | 103, 93 | 91, 148 | 90, 97 | 1.04 | 326, 331 | 421, 405; 177, 193 |
| | Score, first version | 93 | 179 | 106 | 84 | 1.05 | 319 | 281; 209 |
| | Score | 82, 154* | 93, 158* | 82, 106* | 89, 113* | 1.03, 1.14* | 346, 371* | 265, 282*; 209, 230* |
| | Leader copy | 81, 85 | 87, 80 | 82, 83 | 80, 81 | 2.0 | 383, 383 | 167, 154; 213, 218 |
| 1,000 light | Old | 82, 83 | 265, 264 | 206, 210 | 98, 102 | 1.18 | 354, 359 | 408, 410; 204, 161 |
| | Score, first version | 97 | 185 | 136 | 88 | 1.11 | 344 | 282; 227 |
| | Score | 81, 115* | 158, 184* | 94, 131* | 94, 148* | 1.09, 1.38* | 374, 433* | 277, 323*; 228, 279* |
| | Leader copy | 98, 95 | 88, 86 | 172, 190 | 86, 89 | 2.0 | 463, 480 | 172, 158; 356, 342 |

\* The host withheld 200 CPU seconds in these two runs, against 4 to 74 in the others. The hedges that it caused probably added to the delay.
There are two runs of each row, not three, and the first of Old and of Leader copy had the members' earlier timing rules.
Without a fault, a cold request's median is 6 to 11 ms over a warm one's, handshake included, in the undisturbed runs of every design.

With the leader's site frozen and 1,000 clients (one run each), the longest wait was 602 ms with scores and 815 ms with the leader copy.

**Choice.** The leader copy is clearly better against withholding, and costs the members only about 2% more CPU. It lost because:

- It doubles the submissions, and sends 10 to 30% more bytes between sites.
- A thousand clients shake hands with each new leader, in the moment that matters most.
- It had the worse p99 for light clients under delayed responses.
- It relies on the nearby member's word for who leads. By reasoning, not measured: a lying site makes every call wait for a hedge, and only scores end that.

Scores leave light clients at the edge of twice the normal p99 under withholding (158 against 81; 171 against 84 at the worst site),
because each client must meet a faulty member once.

## What was wrong

| Guess | What happened |
|---|---|
| Replace a failed member of the pool | Not built: 1,000 clients would open thousands of connections on losing a site. A failed member already counts among the ten. |
| The winner of a hedged call is the good member | A withholding member answers first. Only the members that had the call for too long are scored. |
| One penalty is enough to leave a bad site | A gateway tried its site's three members in turn: p99 179 ms. A suspect now costs its whole site: 93. |
| A bucket whose capacity follows the call rate | It leaked a token a call, or left a debt that stalled a backlog for 8 s. Surplus tokens now decay. |
| The baseline latency can include the round trip | The client never came back from a remote member. |
| Any refusal for overload means that the council is slow | Ten liars then starved a cold client's retries for 550 ms. The whole pool must shed. |
| A denial's diagnostics need f + 1 members | They were one member's text anyway, at the price of ten handshakes. They now take one round trip to the nearest member. |

A cold read that needs f + 1 members (`pending`, a pending `get`, `review`, the pin check of `exec`) asks the nearest that its TCP handshakes find.
In simulated time at the worst site that takes 104 ms, against 120 for the farthest site. It was not timed on a real network.

## Constants

| File | Constants |
|---|---|
| `router.go` | `minHedgeDelay`, `latencyTolerance`, `latencyGain`, `switchMargin`, `scoreMemory`, `maxPenalty` |
| `budget.go` | `baseBurst`, `burstMemory`, `slowRefillPerCall`, `refillPerSecond`, `refillPerTimelyCall` |
| `call.go`, `window.go` | `firstHedgeCount`, `maxRetryDelay`, `maxActiveCallCount` |
| `endpoint.go` | `connectTimeout`, `idleTimeout` |

That is 16. Stream batching, the clock and the timeouts of particular reads are not counted.

Each of 42 rules was disabled in turn, and `go test ./client` run. Five survived or were caught only by a flaky test. They now have
tests in `routing_internal_test.go`, so each of the 42 fails one.

After the table was measured, the rule on shedding changed as above, and `slowRefillPerCall` fell from 0.1 to 0.05.
