# Running the real routing and admission in the simulator

## Problem

On real machines, light clients got a quarter of the throughput of gateways, and withholding members caused waits of 6 to 9 s. The simulator showed neither.
It ran two copies of the client and one of the API port, [kept in step by hand](simulated-hosts.md#options), and they had drifted:

| Part | Copy | Product |
|---|---|---|
| A late call of a light client | Ten copies within 200 ms, always | Copies need tokens, of which an idle client earns two in five seconds. |
| A late call of a gateway | One more honest member each time that the wait doubled | Only the pool, within the budget, and none in a stall |
| Probes, pings, penalties, queries for capacity | None | All |
| A withholding member | It never answered. | It answers the calls that others get ordered. |
| The API port | A budget for each principal, in stress runs only | Also the connections' budgets, the limits on copies and reports of capacity |

## The boundary

The routing rules are about to be replaced, so the boundary matters more than what is behind it.

| Option | Result |
|---|---|
| Run packages `client` and `api` under `testing/synctest` | Not built. The clock is then simulated, but the order of goroutines and maps is not, so a seed would not replay. |
| A state machine that returns a list of effects | Not built. The driver would decode each effect and look its object up, on every submission. |
| A state machine that calls small interfaces | Chosen. `failover` has one for the client, a member, a stream and a call. An effect never blocks or re-enters. |
| One timer queue inside the router | Not taken. It would move the calls' timers under the client's mutex, which is a change of behaviour. New rules can do it behind the same events. |

Four things were not deterministic, and each is a small change:

- The calls at a member were a map. They are now also a linked list in the order of sending, whose links are in the attempt.
- Jitter and the order of the pool came from the global generator. Each client now has its own.
- A sweep timed itself to choose the pause after it. The driver now reports the time that the event has taken, and the simulator reports zero.
- The API posted timeouts, and forgot congestions, in the order of a map. It now sorts the former, and forgets all obsolete congestions at once.

The window has its own state machine, because the client locks it separately. Verification, and the count of copies that makes a refusal final, stay in `client`.
`admission` has the accounts, a connection's credit, the fair queue, the checks of a submission, the waiters and the report of capacity. The slots of reads, the
eviction of connections and the handling of inactive keys stay in `api`, and the simulator does not run them.

**Cost.** `BenchmarkSubmission` ran a gateway against 31 mock members, three times alternately on four shared cores. The profile has 46 µs a submission
before and 43 µs after, and the process took 2.99, 3.00 and 2.95 CPU seconds before, against 2.64, 3.62 and 2.92. An exact allocation profile has 38.75 and 38.73 a submission.

## What the copies hid

These tests passed with the copies, and fail with the product. No bound, seed or load was changed. Each became an expected failure, and passes on the [present request path](request-path.md).

| Test | Copy | Product | Cause |
|---|---|---|---|
| `costly-requests-in-reverse-order.json`, a correct leader | Under 1 s | 1.7 s | The call was at two withholding members, and its light client had 0.4 tokens. It reached an honest member after 1.58 s, when the next token had accrued. No member offered spare capacity beside the flood. |
| `padding-leader-beside-a-busy-principal.json` | Under 1.2 s | 1.7 to 2.6 s | Also a withheld call: an honest member got it after 1.35 to 2.27 s. I did not trace its tokens. |
| `TestReviewLeaderCannotThrottleTheRebroadcastWindow/no_claim` | 0.72 s | 1.8 s or more | An honest member had the request after 21 ms at most, so the wait is in the council. |
| `TestReviewBatchesOfAnIncidentAreNoSaturation` | 0.89 to 1.19 s | 1.23 to 1.62 s | The same, after 17 ms. The leader is replaced up to 0.6 s later. |
| Five times the capacity, now `TestGoodputAtFiveTimesTheCapacity` | 2,944/s | 2,409 to 2,693/s | The gateways sent 0.98 to 1.21 submissions a request, against 0.65, and got 33,000 to 47,000 refusals, against 14,000. A refused call leaves the window. |

The likely cause of the third and fourth is the members' window for rebroadcasts, which I did not isolate. The copy gave every late request to random honest members, some with nothing else to rebroadcast.
The product's pool is small, and its members also serve the other gateways. If so, the members' bound has depended on copies that no client sends.

The two strategies also stay among the passing ones, with Byzantine members that serve the clients, so that they still guard the members' rules.

My first version let gateways use withholding members in every run. That is another attack than those tests were written for, so it became the option `byzantine_api`. It
raised `no_claim` to over 3.3 s and the p99 beside ten flooding members from 75 to 239 ms, and broke at least two more tests. The search does not draw it yet.

## The cluster's scenarios

`BenchmarkBattery` has 31 members with 2 cores each, and a host of 4 cores for the clients of each site, all at 130% of the measured CPU times. Each figure is one run of seed 1,
with 4 to 6 s of load. The runs were made on several commits of one hour, and every change of the members' messages moves them.

### Overload by light clients

The load is 30,000 requests a second for 4 s, and then 2,000. Calls time out after 5 s.

| Clients | Cores for a site's clients | Certificates a second | Failed | Longest wait for a client's core |
|---|---|---|---|---|
| Gateways | 2 | 18,800 | 7% | None |
| 1,000 light | Unlimited | 15,700 | 10% | None |
| 1,000 light | 4 | 16,500 | 9% | 23 ms, at the limit |
| 1,000 light | 2 | 9,100, and 0 from 4 s after the overload | 41% | 2.4 s |

**The collapse is in the clients' machines, and not in the council.** I had expected the council: 31 origins in place of 5, and no window. But with unlimited client cores it serves light clients at 0.8 of the gateways' rate.

1. A gateway verifies one QC for about a hundred calls. A light client has about one call in a block, and verifies a QC for each: 0.5 ms in `BenchmarkSubmission/light`, of 0.7 ms in all.
   At 30,000 a second that needs 21 cores before any copy, and the cluster's load machines had 20, of which the tunnels took a part.
2. Once a client waits for its own core, it takes every member for late or frozen. In the first half second, 15,000 calls caused 37,000 submissions and 10,000 pings. Then came 7,000 queries for capacity in each half second.
3. The council is no longer saturated, so its members report spare capacity, which invites copies whatever the budget. After the overload the clients sent up to 26,000 submissions for 1,000 new calls, and the wait for a core kept growing.
4. Each call waits for a core three times: to be signed, sent and verified. At 2 s each, all time out. The council committed 11,000 requests a second then, with an empty pool, and no client got a certificate.

The simulator needs 2 cores to collapse, and then gets twice the cluster's 4,100 to 4,700 a second. It charges no tunnel, kernel, garbage collection or checker of the lab, so this is a reproduction of the mechanism and not of the figure.
A cluster run with more load machines would confirm it. A thousand clients on a thousand machines would not share this queue, so the lab's scenario overstates the collapse. Points 2 and 3 hold for any client that is short of CPU.

Even with unlimited cores, the slowest call was committed after 1.6 s and never answered. The same happened to a gateway's call that one member had refused, and that was not sent again within its 5 s.

### The others

| Scenario | Cluster | Simulator | Where the time goes |
|---|---|---|---|
| `withhold-slow-colluders` | p99 2.1 to 3.3 s; longest 6.0 to 9.1 s | p99 2.0 s; longest 4.4 s | In the client. The slowest call reached an honest member after 4.35 s, and was committed 49 ms later. |
| The same without the floods | | p99 0.86 s; longest 0.95 s | Overdue calls are copied from 0.6 s on. |
| `relays-colluders` | Longest 3.9 s; 4 to 7 view changes | 1.8 s; 3 view changes | In the council. The slowest call was admitted after 11 ms. |
| The same with only the slow relays | | 0.12 s; none | |
| The same with only the members' flood | | 1.2 s; 1 view change | |
| `ten-mute-light` | Longest 4.7 to 5.5 s; 11 view changes | 3.4 s; 10, as with gateways | In the ten views. With one core for a site's clients it is 3.9 s. |
| `steps`, at 22,000/s | 7 to 55% fail | None fails in 1.5 s | The council commits 19,700 a second, so a backlog grows. |

**Withholding.** A slow leader makes every call late, so the light clients spend their 20 tokens in the first two seconds: 7 to 9 submissions a call at first, and 2 after 3.5 s.
A withheld call then depends on reports of spare capacity, and ten flooding principals suppress those by making the members busy.

**Relays.** The flood of forged forwards alone replaces the correct leader, and the slow relays alone do nothing. Only the leader verifies the flood and penalizes its senders. The followers decode all of it, 190,000 inputs a second each.
The rate of blocks falls from 84 to under 40 a second after exactly 2 s, when no member uses a Byzantine relay any more. I did not find the rule that acts at that time.
`TestTenFloodingMembersAtMostDoubleTheP99` floods for only 1 s, and so misses it.

**Mute leaders** are not reproduced beyond the ten views. When the stall ends, light clients send 14,000 submissions, 12,000 queries and 3,700 pings in half a second, against 4,400, 51 and 23 from gateways. That costs nothing on these hosts, and may on slower ones.
