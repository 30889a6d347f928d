# What the fixes after the third release cost a request

Commits `263f522` and `999fdb7` ran alternately, three times each, on an otherwise idle 32-core AMD EPYC virtual machine:

    bulwark-lab run --wan examples/national-wan.json --rate 2000 --duration 12s --seed 5 [--clients 1000] --json

| | `263f522` | `999fdb7` |
|---|---|---|
| Gateways, p50 in ms | 59.9, 54.0, 54.5 | 57.4, 53.8, 54.8 |
| Gateways, p99 in ms | 91.3, 73.9, 73.4 | 85.7, 74.1, 74.9 |
| Gateways, members' CPU seconds | 214, 191, 200 | 206, 198, 206 |
| 1,000 light clients, p99 in ms | 1,571, 75.4, 83.7 | 79.7, 75.4, 83.2 |
| 1,000 light clients, members' CPU seconds | 213, 212, 221 | 215, 221, 229 |
| CPU seconds of both runs, with set-up and clients | 715, 672, 688 | 755, 748, 790 |

No request failed. The host withheld CPU time during the first pair, most of all from `263f522`. Latency is unchanged, and members use about 3% more CPU time.
The total is 10% higher. That was not traced; each new client's confirmation of the membership is the likely cause.

## After the pacing of backlogs

The same commands ran for `263f522` and `e15e99c`, alternately. The host withheld 374 to 640 CPU seconds from the runs marked with a star, and at most 15 from the others.

| | `263f522` | `e15e99c` |
|---|---|---|
| Gateways, p50 in ms | 54.6, 94.5\*, 52.5 | 85.4\*, 65.6\*, 53.0 |
| Gateways, p99 in ms | 77.5, 176\*, 71.3 | 256\*, 97.9\*, 72.0 |
| Gateways, members' CPU seconds | 200, 186\*, 165 | 181\*, 196\*, 182 |
| 1,000 light clients, p99 in ms | 78.5, 97.7\*, 71.6 | 5,167\*, 168\*, 73.1 |
| 1,000 light clients, members' CPU seconds | 213, 200\*, 183 | 225\*, 205\*, 210 |
| p99 in ms from 3 s after an overload of 30,000/s | Over 1% fail in each run | 360\*, 900\*, 91 |
| Longest wait in ms of ten withholding members beside a slow leader | 4,238, 4,054\*, 3,692 | 948\*, 1,377\*, 917 |
| Timeouts of 170,423 calls after a partition of 60 s | Not run | 0\*, 0\*, 0 |

Only the last pair is comparable. In it, latency is unchanged, and members use 11 to 15% more CPU time, which is within the spread of `263f522`'s own runs.
The later limit on forward frames, which applies only while a leader is timed, is not in these runs.

## After the shared rebroadcast window and the paced sweeps

The first command ran for `263f522` and `07c26bc`, alternately. The host withheld 38 CPU seconds from the first run of `263f522`, and under 2 from each other.

| | `263f522` | `07c26bc` |
|---|---|---|
| Gateways, p50 in ms | 53.6, 52.5, 52.3 | 52.7, 52.2, 52.4 |
| Gateways, p99 in ms | 73.4, 71.7, 70.9 | 71.3, 70.9, 71.9 |
| Gateways, members' CPU seconds | 181, 171, 165 | 172, 170, 177 |
| 1,000 light clients, members' CPU seconds | 215, 190, 183 | 201, 196, 203 |

Latency is unchanged. The median of all CPU time, with set-up and clients, is 11% higher.

The overload and the withholding members ran separately. There the host withheld over 100 CPU seconds from each run of the first pair, about 28 from the second, and 2 from the third.

| | `263f522` | `07c26bc` |
|---|---|---|
| Highest p99 in ms of any one second, from 3 s after the overload | 1,712; over 1% fail in the others | 252, 287, 97 |
| Longest wait in ms of ten withholding members beside a slow leader | 2,739, 3,224, 4,069 | 952, 1,030, 938 |

## After the leader's limits on verification, and the client's fewer pings

`263f522` and `73a7416` ran alternately. The host withheld 119, 42 and 3 CPU seconds from the former, and 35, 26 and 6 from the latter.

| | `263f522` | `73a7416` |
|---|---|---|
| Gateways, p50 in ms | 57.0, 55.2, 53.4 | 54.0, 52.9, 53.2 |
| Gateways, p99 in ms | 82.3, 74.8, 71.6 | 74.0, 71.8, 72.2 |
| 1,000 light clients, p99 in ms | 89.0, 75.0, 72.5 | 97.7, 75.0, 213 |
| 1,000 light clients, their own CPU seconds | 38, 28, 28 | 41, 36, 37 |
| Highest p99 in ms of any one second, from 3 s after the overload | Over 1% fail in each run | 295, 118, 378 |
| Longest wait in ms of ten withholding members beside a slow leader | 4,020, 3,425, 3,863 | 941, 964, 947 |

The median of all CPU time is 9% higher. The p99 was below 100 ms 3 s after each overload. The two values over 250 ms are single seconds, 5 and 7 s after it, and were not traced.

Light clients ran two schedules of `examples/faults` for 18 s, with the client and the members of `b297a16`. The host withheld 339, 13 and 23 CPU seconds from `263f522`, and 280, 18 and 88 from the other.

| Longest wait in s | `263f522` | `b297a16` |
|---|---|---|
| `ten-members-lie` | 19.5, 4.0, 4.7 | 11.7, 2.2, 3.0 |
| `ten-leaders-mute` | 10.7, 5.1, 5.6 | 8.8, 6.2, 7.7 |

So light clients wait about a second longer after mute leaders than they did in `263f522`.

## After the rules for slow machines

`263f522` and `5742694` ran alternately. The host withheld 77, 38 and 67 CPU seconds from the former, and 176, 24 and 191 from the latter.

| | `263f522` | `5742694` |
|---|---|---|
| Gateways, p50 in ms | 56.9, 55.4, 56.0 | 62.2, 53.5, 57.3 |
| Gateways, p99 in ms | 81.4, 77.7, 77.3 | 89.0, 73.9, 81.2 |
| Gateways, members' CPU seconds | 253, 240, 255 | 252, 231, 258 |
| p99 in ms of all calls from 3 s after the overload | 3,264, 2,778, 2,413 | 88, 85, 96 |
| Longest wait in ms of ten withholding members beside a slow leader | 3,969, 2,264, 3,833 | 1,059, 975, 931 |

The gateways' latency follows what the host withheld, so these runs cannot show a cost below about 5 ms.

## After the fixes of rules version 5

`12dbf6b1` and `df6da041` ran alternately on an otherwise idle 32-core AMD EPYC virtual machine, with 31 members, 2,000 requests a second for 25 s, and the national round trips. No request failed, and no leader was replaced.

| | `12dbf6b1` | `df6da041` |
|---|---|---|
| p99 in ms at the worst site | 84.4, 77.3, 75.0 | 76.6, 74.3, 74.6 |
| p50 in ms | 53.8, 53.8, 53.1 | 53.6, 53.1, 52.9 |
| Members' CPU seconds | 401, 401, 381 | 388, 376, 366 |

Both commits got faster from run to run, and the release always ran first, so these runs show no cost and no gain.

## After the fixes of rules version 6

`985428ab` and `3a4021aa` ran `bulwark-lab scenario run --redeem 0.9 steady ten-members-lie` alternately on a 32-core AMD EPYC virtual machine that ran nothing else, with 31 members.
No run had a violation, a failed call or a view change. The later commit also has the changes of `cff58809`, so the gains are not those of the fixes alone.

| Milliseconds, at the worst site | `985428ab` | `3a4021aa` |
|---|---|---|
| `steady`: p99 of the requests from 3 s on | 150, 181, 131 | 104, 103, 92 |
| `steady`: p99 of the redemptions | 113, 102, 98 | 97, 98, 89 |
| `steady`: cores of all members | 20.4, 20.2, 20.4 | 20.2, 20.2, 20.3 |
| `ten-members-lie`: p50 during the attack | 220, 219, 201 | 323, 215, 204 |
| `ten-members-lie`: p99 during the attack | 2,597, 3,854, 2,361 | 887, 687, 672 |
| `ten-members-lie`: longest wait | 3,263, 4,254, 2,509 | 1,010, 822, 769 |

Both commits miss that scenario's target of at most twice the earlier p99, and the later one missed the 1,000 ms once.

A second sitting compared `985428ab` with `90f87196`, which has the last fix, and added `scenario run overload overload-light`. No run had a violation or a view change, and the first two scenarios had no failed call.

| | `985428ab` | `90f87196` |
|---|---|---|
| `steady`: p99 in ms at the worst site, from 3 s on | 175, 144, 132 | 100, 107, 99 |
| `ten-members-lie`: p50 in ms during the attack | 214, 219, 211 | 243, 244, 213 |
| `ten-members-lie`: longest wait in ms | 2,657, 1,545, 4,001 | 910, 843, 895 |
| `overload`: certificates a second | 13,976, 12,810, 13,984 | 13,922, 14,572, 14,474 |
| `overload-light`: certificates a second | 3,606, 5,200, 6,015 | 5,585, 6,768, 6,974 |
| `overload-light`: calls that failed in the next 3 s, of 5,984 | 2,101, 1,680, 1,453 | 1,789, 1,245, 2,370 |

The median beside ten liars may have risen by a tenth: it was higher in five of the six pairs.
