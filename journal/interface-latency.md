# Latency of each interface

`go test ./internal/cli -run '^$' -bench Interfaces -benchtime 50x` times one request at a time on 31 members without a WAN, from
signing to the verified certificate, and for the CLI from process start to exit. The machine was a 32-core AMD EPYC that other jobs were using.
Medians in ms, one run before and one after the changes below:

| Policies | Parameter bytes | Go client | JSON | CLI before | CLI after |
|---|---|---|---|---|---|
| 10 | 100 | 10.6 | 11.4 | 37.5 | 34.6 |
| 10 | 16,384 | 12.1 | 13.3 | 39.6 | 34.3 |
| 1,000 over 100 actions | 100 | 11.2 | 11.9 | 37.9 | 33.3 |
| 1,000 over 100 actions | 16,384 | 11.8 | 13.0 | 40.3 | 36.2 |
| 1,000 for one action | 100 | 13.9 | 16.3 | 41.2 | 37.3 |
| 1,000 for one action | 16,384 | 15.4 | 15.0 | 47.1 | 36.8 |

JSON, size and policy count each cost a few ms at most. The worst gap was the CLI's 27 ms.

The first guess was the five TLS handshakes with which a cold client finds its nearest site. They cost CPU but little time, since they run in
parallel. `perf` showed more: the process allocates just over the 4 MB at which Go first collects, and that collection starts a
worker for each of 32 cores. Three alternating rounds of 40 runs under `hyperfine`:

| Change, cumulative | Median ms | CPU ms |
|---|---|---|
| None | 38.8, 38.1, 39.5 | 70, 70, 73 |
| Race only the TCP handshakes, and give the winner 40 ms before the others start TLS | 36.6, 37.7, 38.8 | 52, 55, 54 |
| Defer the first collection | 32.1, 32.5, 31.7 | 33, 33, 32 |

`GOMAXPROCS=2` on top of that, and a build without cgo, gained nothing measurable. Of the remaining 32 ms, about 12 are the start of a 28 MB binary
(`bulwark version`), 10 are the council, and the rest is cold cryptography: curve tables, the membership's keys, one handshake and one QC.
A separate small client binary could save part of the first; it was not built.

## Cold commands over the WAN

The lab's WAN is linked into its own processes, so it cannot time `bulwark`, or an older binary. The kernel had no `netem`. A TCP proxy would accept
at once, and hide the handshake by which a new client finds its nearest sites. So `test/latency` joins five network namespaces by TUN devices and
delays the packets. Medians of 7 in ms, one run before and one after, on a shared machine:

| At `west`, 26 ms from the nearest site | Before | After | Cause |
|---|---|---|---|
| `get` | 136 | 108 | The client timed one TCP handshake with each site, and only then dialed the other members of the nearest. It now dials all 31 at once, and starts TLS only where it needs it. |
| `pending` | 170 | 139 | The same. |
| `review` | 231 | 180 | The same, and it asked f + 1 members twice: whether the request is still pending, and for its history. The history answers both (`GetWithHistory`). |
| `request` | 90 | 88 | See below. |

Two changes were also measured singly, in simulated time, by the test in `client/cold_test.go`. Early dialing takes a cold history from 104 ms to three round
trips of 26. Preferring the members that have just answered a read takes the next one from 40 ms to one such round trip. A client that has only
submitted still asks its pool, which spans all sites, so a warm `pending` at `central` is no faster than a cold one. That was left: it opens no connection.

For `request` the guess was handshakes again, and `perf` showed otherwise. A regular expression without a literal prefix scanned `council.json` for escapes
(2 ms of CPU), the first signature built a curve table (1.4 ms), and the result took 40 writes. These are fixed, but the gain of 2 to 3 ms is within the
noise of the shared machine, and the gap stays at 22 ms or more. Package initializers take 7.5 ms, mostly in libraries of the member and the auditor,
of which none takes over 1.2 ms. Only a separate client binary would remove them.
