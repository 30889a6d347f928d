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
