# Making the simulator show a collapse under load

## Problem

On five machines, ten principals that each sent 3,000 small requests a second replaced 22 to 24 correct leaders of `27bbcc9`. The simulator ran the
same flood on 31 members with no view change and a p99 of 200 to 240 ms. Its members had four cores each, and its API port took no time.

## Options

| Option | Result |
|---|---|
| Charge the API port and share the cores in every liveness run | Not taken. The bounds on a wait assume members of a stated speed, and every saved strategy would become another run. |
| A second kind of run, selected by the strategy | Chosen. Four saved strategies that I compared have the same digests as before. |
| A count of running tasks that stretches each new one | Not built: a long task that starts during a burst of 30 frames would keep that factor to its end. Time slices cost about one event in 2 ms for each core. |
| Run package `api` and package `client` themselves | They use goroutines and the real clock, so a seed would not replay. The models had to follow their changes by hand, until [the rules moved into deterministic packages](real-client-in-simulator.md). |

## Calibration

One factor scales every CPU time. I guessed 200%, from 58 µs a request in a real member against 31 in the model. That was too much, because the new
charges explain part of the difference: 30,000/s then replaced 13 leaders, against 0 or 1 on real machines. These are 31 members under 2 s of load, one seed each.
The prototype is the first version of the rules that replaced those of `27bbcc9`.

| CPU time | Committed a second at 30,000/s: `27bbcc9`; prototype | Flood, `27bbcc9`: view changes; others' requests that failed | Flood, prototype: view changes; others' p99 |
|---|---|---|---|
| 100% | 22,300; 24,200 | 13; 91% | 0; 103 ms |
| 130% | 16,000; 18,500 | 13; 94% | 0; 209 ms |
| 160% | 11,700; 14,100 | 13; 97% | 0; 519 ms |
| Five machines | 12,000 to 16,000; 9,000 to 19,000 | 1 to 24; 6 to 96% | 0 or 1 |

The factor was fitted to the capacity of `27bbcc9` alone. The other figures followed. At 100% the collapse depends on the flood's shape: sent every 25 ms instead of 40, for 1.5 s, it replaced nobody.

## Seven members

A run of 31 members takes 20 to 40 CPU seconds, nearly all in the members' own code, with a flat profile. Seven take 1 to 8, or 15 in a collapse. With three
copies each of them gets 4.4 times the submissions, so the test on slow hosts sends one copy. `27bbcc9` then loses four or five leaders in each of three seeds
and does not recover, and the prototype loses none.

Seven are not always the harder case. With 31, five times the capacity on hosts of 500% replaces 17 leaders of `27bbcc9` and 26 of the prototype, and neither
survives the 28 KB flood at 100 Mbit/s.

## What it does not show

- Floods of 4 KB and 28 KB replace no leader on links of 1 Gbit/s, even after the leader pauses for 100 ms. On real machines they did in one run of two or three.
  At 100 Mbit/s the 28 KB flood replaces six. A byte is probably too cheap in the model, and a host's network interface has no limit.
- At five times the capacity, 94% of the committed requests reach a client that still waits, against a quarter on one machine. The model's clients take no CPU time.
- A frozen site at 8,000/s costs 0.7 s with ten members and 4.3 s with 31, against 1.2 to over 5 s.

## The search

In 60 s on four cores, `search --stability` found three ways to replace a correct leader of `27bbcc9`, and three for the prototype. Four of the six
have a flood of costly requests. All six are on hosts of 200 or 250%.

## Where the CPU times come from

An honest member has four cores: one for its consensus goroutine, and three for its preverifier and the readers of its peers' connections.
The readers use the production limiter. Byzantine members compute in no time.

| Work | Time | Source |
|---|---|---|
| Signing | 31 µs | [Measured](signatures.md) |
| Verifying | 25 µs a batch and 21 µs a signature; 46 µs more for each if one is invalid | Measured |
| Reading a frame | 20 µs, and 1 ns a byte | Estimated from the [transport's round trip](transport.md) |
| An event or a send, on the consensus goroutine | 3 or 2 µs, and 0.5 µs for each input or vote | Estimated |
| Executing a block | 100 µs, and 10 µs for each honest request | [Measured](cpu-per-block.md) for a request |
| Selecting a block's inputs | 80 ns for each run, and 400 ns for each check of a candidate | Fitted to four drafts, of which the largest has 61,440 runs and takes 7 ms |
| Executing a colluding principal's request | 50 µs for each unit of its cost | The most that metering allows |

Each direction between two sites has the strategy's bandwidth, shared equally between busy connections. With 31 members at 2,000/s the
simulated p99 is about 72 ms, against 80 ms on real processes.

The times that only a stress run charges are estimated: 10 µs more to send a frame, 2 µs for an input on each goroutine that handles it, and at the API port 40 µs for a
message, 2 for parsing, 6 for admission, 1 for a refusal and 5 for a certificate. A `cpu_percent` of 130 and 160 gives the highest and lowest capacity of five real machines.

A client on a host pays the same for a message, a signature and the 21 signatures of a QC that it has not seen. It also pays an estimated 15 µs for a call, 10 for each wake-up of
one, and 10 for an entry. That is 0.6 ms for a call of a light client, and 0.8 ms at 130%. The profile of `BenchmarkSubmission/light` has 0.7 ms, without a real socket.
