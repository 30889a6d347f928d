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

## The figures of the second release

Median of 30 sequential requests, without a WAN, from one run of `go test ./internal/cli -run '^$' -bench Interfaces -benchtime 30x`:

| Policies | Request | Go client | JSON | `bulwark request` |
|---|---|---|---|---|
| 10 | 100 bytes | 16 | 15 | 38 |
| 10 | 16 KiB | 16 | 18 | 40 |
| 1,000 over 100 actions | 100 bytes | 15 | 14 | 39 |
| 1,000 over 100 actions | 16 KiB | 17 | 18 | 43 |
| 1,000 for one action | 100 bytes | 18 | 16 | 43 |
| 1,000 for one action | 16 KiB | 18 | 17 | 43 |

Over the national WAN, each command as a new process, from its start to its exit, in ms. "Warm" is the same work by a connected Go client.
The large registry has 500,000 resources and 40,000 principals.

| Site | Command | Cold | Warm | Cold, first release | Cold, large registry | The same, first release |
|---|---|---|---|---|---|---|
| `central` | `request`, approved | 57 to 72 | 34 to 46 | 58 to 72 | 59 | 127 |
| `central` | `request`, denied by a policy error | 56 to 73 | 34 to 42 | 163 to 197 | 60 | 250 |
| `central` | `get` | 47 to 56 | 36 to 38 | 24 to 88 | 48 | 96 |
| `central` | `pending` | 59 to 76 | 69 to 73 | 124 to 150 | 59 | 172 |
| `central` | `review` | 85 to 118 | 69 to 87 | 230 to 256 | 90 | 366 |
| `central` | `redeem` | 57 to 83 | 35 to 48 | 72 to 99 | 68 | 134 |
| `central` | `exec` | 63 to 94 | 37 to 53 | 194 to 328 | 68 | 264 |
| `west` | `request`, approved | 88 to 108 | 63 to 72 | 98 to 102 | 93 | 99 |
| `west` | `request`, denied by a policy error | 88 to 101 | 63 to 71 | 224 to 233 | 91 | 221 |
| `west` | `get` | 106 to 116 | 44 to 45 | 123 to 134 | 109 | 147 |
| `west` | `pending` | 134 to 151 | 84 to 88 | 148 to 157 | 136 | 176 |
| `west` | `review` | 170 to 189 | 107 to 115 | 314 to 334 | 172 | 304 |
| `west` | `redeem` | 90 to 110 | 64 to 78 | 91 to 110 | 94 | 92 |
| `west` | `exec` | 112 to 129 | 67 to 95 | 216 to 243 | 114 | 220 |

A range covers the medians of three runs of 9 commands, in which the two versions alternated. The large registry had one run of each version, and the
first release's met a heavier load, which inflates its figures at `central`.
**The machine was shared**, with a load average of 14 to 250 on 32 cores, so the low end of a range is the better estimate.

    go test ./test/latency -run '^$' -bench Commands -benchtime 9x [-executable PATH]     # Linux, as root

The benchmark puts each site in a network namespace, and delays the packets between them. The 31 members and the commands use one executable.
The leader is at `central`, the council has no other load, and traffic inside a site is not delayed.

A cold `request` takes 22 to 36 ms more than a warm one, which misses the target of 20. About 13 of those are the start of the process, which `bulwark version`
takes too. `get`, `pending`, `review` and `exec` need f + 1 members, so a new process also pays a TCP and a TLS handshake with the nearest other site:
52 ms at `west`. The first release's `get` showed no reviews or use, and so could stop at one member.

## Checking a large policy

Every command was timed once more against four members on 4 cores of a shared Xeon, with 4,000 principals, 40,000 resources and 1,000 policies that read their attributes. Each figure is one run, in seconds.

| Command | Before | With a cache, and a search by prefix | Also in parallel |
|---|---|---|---|
| `governance put-resource --dry-run` | 30.2 | 2.1 | 1.5 |
| `policy check`, with files of the principals and half of the resources | 13.6 | 1.4 | 0.8 |
| `policy check`, without a registry | 1.1 | 0.2 | |
| `policy check` of 200 policies that each read a serial number of 20,000 resources | | 43 | 18 |

A proposal checks the policy against the registry before and after its changes. That evaluated every policy for every principal, and for every resource with a serial number. It now does so once for the entities that
a policy cannot tell apart, and `TestCachedFailuresEqualEvaluatedOnes` compares the two. The second of a check without a registry went into building one `strings.Replacer` for each pair of names.

No other command took 2 s. An import of 20,000 resources took 1.2 to 1.8 s and its review 0.3, `resources` 0.7, `principals` 0.2, and a `request`, `get` or `verify` of a fleet of 2,000 at most 0.04. `governance suspend` makes no such check, and took 0.03.
