# Attacks on the new request path

A model that had not written [the new request path](request-path.md) ran the simulator's whole suite and the adversary search on it. [The review of the tests](changed-tests.md#review-of-the-new-request-path) has what the port had changed.

## What the search can do

It withholds, delays and replays every message, including batches, acknowledgements, manifests, their QCs and cuts. It forges QCs, acknowledgements and partial manifests, splits cuts and manifests, and floods through its own
certified batches. The action `alter_cuts` changes a cut's height, time, flags, entries or inline inputs. Members pay [CPU time](simulated-hosts.md#where-the-cpu-times-come-from) for each selection.

## Faults of the design

Three of these have one shape. Up to f honest members cannot go on, and the others see a full window, in which no timer runs.

| Fault | Effect | The rule now |
|---|---|---|
| Every honest holder of a certified batch restarted. | A stall of 3 s | A member complains T after it has asked every peer. The longest wait is 513 ms. |
| f members entered a later view, and the others withdrew their complaints. | A stall of 2.3 s | The commit timeout loses its 3 s once any peer asks for a later view. A false fence already gave attackers as much. |
| Manifests of later cuts took the room of the one that the next block needed. It was found by reading. | A stall until the commit timeout | The next cut's manifest needs no room. |
| A leader sent 48 cuts ahead, which kept the window full. | Waits of 2.5 s | It owes the commit QC of a cut beyond the window. That strategy's longest wait is under 1 s. |
| Origins kept their manifests from one member. It fetched their QCs for one cut at a time, and each cut was committed and dropped before they came. | **A correct leader was replaced.** | The member fetches for all cuts at once, and keeps a cut for 12 blocks after its commit. The leader keeps replaced QCs, and batches do not use up its budget for them. |
| A leader kept one QC from a member, which then accepted no cut and freed no manifest. Its lanes filled, and it acknowledged nothing. | **Censorship without a bound**, since honest origins got no QC and no timer started | Each entry of a committed cut that the member can check frees its lane. The longest wait is 412 ms. |
| Each of ten members sent forged inline inputs whenever its penalty ended, and every member verified 64 of each. | A p99 of 159 ms, against 72 without them | The leader closes the inline path to a forger, and a group's first chunk has 8 signatures. The p99 is 83 ms. Each change was not measured alone. |

Asking for the commit QC of an excess cut at once, with a timeout that is shorter by d, did not shorten any wait of the search's findings, and was dropped.
[One bound is still exceeded](bugs/consensus/nearly-late-leader-stays.md) that the earlier design met.

## The searches

The code changed after each search, so none of 30 minutes has run on the final one. No run violated a safety check, and neither did 500 further safety seeds or 300 with stalls.

| Seed | Duration and cores | Runs | Findings besides the p99 of a leader that stays |
|---|---|---|---|
| 7001 | 12 minutes on 3 | 1,007 | The members in a later view; the earlier client's late copies; three handovers that a fence forced |
| 7003 | 10 minutes on 3 | 1,160 | The 48 cuts; the replaced leader; late copies after a stall |
| 7004 | 21 minutes on 3 | 1,981 | The censorship; late copies after a stall or an overload; a principal's window that collapsed behind slow commits; the first two below |
| 7005 | 15 minutes on 4 | 2,150 | Four waits of up to 1.4 s beside a restart, which were not traced; a handover; the last below |

These findings remain:

- If the only honest member of a light client's pool restarts and the others withhold its calls, the client waits for that member's catch-up, and does not leave the pool.
  The wait was 1.4 s against a bound of 1 s. `TestCallLeavesAPoolWhoseHonestMemberRestarts` shows that it is [fixed since](withheld-calls.md).
- A handover to the preferred site crossed a seal, and was repeated in the next epoch. The run scored that as the replacement of a correct leader, which is a fault of the scoring. Another handover was scored so because it passed through the view of a correct leader.
- With 31 members, a light client sent one call to six members, of which no honest one admitted it, and had no certificate after 3.6 s. That is not traced. The run takes about a minute, and a later seed may not show it, so it has no expected failure:

  ```json
  {"version":1,"seed":2524063777,"member_count":31,"byzantine":"first","request_rate":100,"light_clients":true,"skewed_load":true,"link_megabits":1000,"duration_ms":14000,"leader_order":true,"tactics":[{"action":"forge","variant":"block_request","start_ms":38,"per_view":true,"to":"last_f","interval_ms":5,"count":88},{"action":"propose","variant":"forged","active_ms":56,"when":"byzantine_leader","to":"one","interval_ms":214,"count":3674,"set_size":133},{"action":"pad","variant":"expiring","interval_ms":10,"count":667,"principal_count":1},{"action":"flood","variant":"forged","active_ms":143,"per_view":true,"to":"leader","delay_ms":90,"interval_ms":155,"count":72,"mode":1}]}
  ```

A search with `--stability` ran out of its 16 GB after two minutes with six workers. Its one finding was a wait of 253 ms against 250, 3 s after 45,000 requests a second, which was not traced.
The memory [is now limited](bugs/tests/stability-search-exhausts-memory.md).

## Both designs in the simulator

`BenchmarkBattery` has 31 members with 2 cores each. Each cell is one run of seed 1, with gateways and then with 1,000 light clients. The new design is that of `e7e11faa`, which sent every cut directly.

| Scenario | Figure | Earlier design | New design |
|---|---|---|---|
| `steady` | p99 | 75, 75 ms | 73, 74 ms |
| `leader-site-frozen` | Longest wait | 329, 329 ms | **407, 365 ms** |
| `censor-colluders` | Longest wait | 886, 832 ms | 529, 533 ms |
| | Median | 69, 64 ms | **113, 125 ms** |
| `withhold-slow-colluders` | Longest wait | 886, 4,899 ms | 702, 624 ms |
| `relays-colluders` | Longest wait | 1,933, 1,852 ms | 380, 401 ms |
| | View changes | 3, 1 | 0, 0 |
| `ten-censors` | Longest wait | 1,651, 2,796 ms | 735, 1,734 ms |
| `ten-mute` | Longest wait | 3,415, 3,426 ms | 2,964, 3,027 ms |
| `overload` | Certificates a second of 30,000 | 17,906, 15,428 | 24,861, 23,277 |

After the leader's site has frozen, the backlog exceeds the inline room of a cut. The rest waits for the new view's manifests to be certified, which is probably the difference.
