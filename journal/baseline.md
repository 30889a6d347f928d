# The baseline

The baseline of the measurements is commit `625bcec`, the first in which the core workflow, from a request to an audit, was complete. The last missing piece was the
second verifier running in CI. That commit already has site relays and the first CPU work. Gains
measured against it are therefore small; the earlier steps are in [cpu-per-block.md](cpu-per-block.md) and [vote-routing.md](vote-routing.md).

31 members, 2,000/s for 60 s, one otherwise idle 32-vCPU AMD EPYC machine
(`bulwark-lab run --rate 2000 --duration 60s`, with and without `--wan examples/national-wan.json`):

| | p50 | p99 | p99.9 | Cores, all members | Peak RSS | Failed | View changes |
|---|---|---|---|---|---|---|---|
| No WAN | 22 ms | 32 ms | 36 ms | 11.3 | 140 MiB | 0 | 0 |
| National WAN | 57 ms | 86 ms | 104 ms | 18.5 | 147 MiB | 0 | 0 |

The first council that worked at all (`f9b6e0d`, all-to-all votes) gave p50 75 ms and p99 196 ms on 18.8 cores without a WAN, in one 10 s run on
a saturated machine.
