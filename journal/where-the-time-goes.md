# Where the time goes

## Questions for separate machines

One machine cannot answer these, because 31 members and their clients compete for its cores.

1. With a machine for each member, in which phase do a typical request and the slowest 1% wait, how far is that from the limit of the network, and why are the last members last?
   The smallest cluster has 31 machines of 2 cores, and two load machines of 4 cores at each site.
2. What are the figures of the final code, beside the earlier request path on the same machines? Three such councils run at once, so that each scenario has three alternating runs.

## Method

The machines are shared AMD EPYC virtual machines, whose speeds differ by up to a factor of two. The national round trips are added to user-space tunnels, which run on the machines' own cores.
With light clients, each load machine has 100 requesters and 100 devices. [These commands](../docs/scenarios.md#where-the-time-goes) give every figure but those of the echoes:

    bulwark-lab scenario join --archive council.zip --machine INDEX --machines 36 --start-at T --profile --out results steady
    bulwark-lab scenario times --archive council.zip --between 3s,15s RESULTS...

**The limit** of a request is the client's hop to the best member of its site, that member's hop to the leader, three message delays that each wait for the 21st vote, two WAL writes, and the hop back.
Each takes the least time that the run measured on that link or disk. Computing takes no time, and no request waits for a cut. With the leader at `central` that is about 29 ms at `central` and 56 ms at `west`.
The limit of the rate is the client's signature, [12 to 14 µs](cpu-roofline.md#roofline) at every member, or 150,000 a second on 2 cores.

| How to time a phase | Result |
|---|---|
| The members' [histograms](stage-timings.md) | Rejected. They cannot say which member was last in one block, nor join a request to its block. |
| A trace at each member, joined afterwards | Chosen. It needs one hook for WAL writes and one for commits. The machines' clocks differ by more than a phase lasts, so the heartbeats align them. |

## Before the tuning

These are single runs of `985428ab`. "Light" is 1,000 clients with `--redeem 0.9`, so 3,800 entries a second. "Overload" offers 30,000 a second, of which 14,100 were certified. "Frozen" is the second after the leader's site was paused.
The columns cover the certified calls: 19% of the light clients' requests and 45% of those in the overload timed out. A cell has the mean of the typical request, and then of the slowest 1%, in milliseconds.

| Phase of a request | Limit | Gateways | With redemptions | Light | Overload | Frozen |
|---|---|---|---|---|---|---|
| The lab dispatches and signs | 0 | 0.3; 1 | 2; 0.3 | 1; 1 | 12; 7 | 2; 0.2 |
| To the origin, and admission | 0.7 | 3; 18 | 16; 73 | 40; 70 | 46; **2,055** | 7; 2 |
| To the leader, until the cut | 7.2 | **23**; 39 | **87; 456** | **492; 1,353** | **188**; 755 | 21; **357** |
| The cut's way | 10.7 | 14; 14 | 30; 36 | 51; 56 | 22; 23 | 21; 22 |
| Building the block | 0 | 3; 4 | 20; 23 | 159; 151 | 43; 14 | 4; 11 |
| Two WAL writes | 0.4 | 2; 3 | 6; 5 | 7; 8 | 4; 4 | 3; 3 |
| The prepare votes' way | 10.7 | 18; 18 | 28; 31 | 164; 183 | 40; 28 | 27; 31 |
| The commit votes' way | 8.2 | 16; 29 | 30; 367 | 79; 128 | 38; 36 | 21; 25 |
| The answer and its check | 0.7 | 4; 14 | 14; 36 | 58; 25 | 80; 31 | 7; 5 |
| **Total** | **38.6** | **83; 139** | **233; 1,027** | **1,051; 1,975** | **474; 2,952** | **113; 456** |
| The typical request, in multiples of its limit | | 2.2 | 5.7 | 24 | 12 | 2.7 |

The next table has the time from the cut until half of the members, 90% and the last had passed a step, in the median block.

| Step of a block | Limit | Gateways | With redemptions | Light | Overload | Frozen |
|---|---|---|---|---|---|---|
| Has the cut | 7, 16, 16 | 10, 20, 23 | 20, 34, 61 | 31, 88, 195 | 16, 29, 44 | 14; the paused ones after 10 s |
| Prepare vote | 7, 16, 16 | 14, 24, 35 | 37, 65, 107 | 118, 331, 496 | 42, 81, 126 | 16, 27, 34 |
| Commit vote | 20, 22, 22 | 32, 42, 51 | 70, 86, 112 | 292, 392, 500 | 87, 113, 145 | 47, 51, 60 |
| Commit | 29, 38, 38 | 58, 80, 92 | 99, 127, 194 | 423, 655, 1,668 | 126, 150, 447 | 84; the paused ones after 10 s |

| The first 90% of members, from the cut to the commit | Gateways | With redemptions | Light | Overload |
|---|---|---|---|---|
| Computing: building the block, with its wait for a core | 5% | 17% | 27% | 25% |
| On disk | 4% | 4% | 2% | 3% |
| Waiting for the cut | 19% | 21% | 10% | 12% |
| Waiting for prepare votes | 30% | 31% | 35% | 33% |
| Waiting for commit votes | 41% | 26% | 27% | 28% |

| Of a machine's 2 cores: the median member; the leader | Gateways | With redemptions | Light | Overload |
|---|---|---|---|---|
| Computing | 0.25; 0.45 | 0.40; 0.65 | 0.62; 0.66 | 0.69; 0.84 |
| Sending and receiving: system calls, the kernel and the tunnel | 0.30; **0.94** | 0.42; 0.77 | **0.74**; 0.58 | 0.36; 0.64 |
| Stolen by other tenants | 0.06; 0.19 | 0.41; 0.39 | 0.18; 0.54 | 0.13; 0.13 |
| Idle | 1.30; 0.42 | 0.76; 0.19 | 0.34; 0.22 | 0.62; 0.39 |
| Threads of the member that wait for a core | 0.17; **1.33** | 0.48; 1.11 | 0.80; 0.91 | 0.43; 0.69 |

### Why the last were last

| Run | The last members | The slowest 1% of requests |
|---|---|---|
| Gateways | **A slower machine, and waiting by design.** The two that were last most often had 0.9 and 0.4 cores stolen. Others had [deferred](../docs/messages.md#routing) a commit that nobody there waited for. | Their origin had 31% of a core stolen against 6%, and three times the run delay. The votes were no slower. |
| With redemptions | **A slower machine.** Two members with a whole core stolen were last in 53% of the blocks. | Their origin had a whole core stolen, and committed 340 ms late. A correct leader was also replaced. |
| Light | **A slower machine, and more work.** One member with a core stolen was last in 48% of the blocks, and two relays with 1.5 busy cores in 32%. They were over a second behind, and fetched blocks. | They waited for a cut while nine correct leaders were replaced in 15 s. |
| Overload | **More work.** The relay of `east` had 1.6 busy cores, and was last in 63% of the blocks. | They waited in their client's window. |
| Frozen | **The fault.** | They waited 357 ms for the next leader's cut. |

### What to speed up

1. **With light clients and devices, the machines are busy, so each must do less.** The council collapses at 3,800 entries a second, a quarter of what gateways reach. A member then uses 210 µs for each offered entry, against 56 in the overload.
   Its tunnel and kernel use 0.58 cores, against 0.24. Collection takes 15% of the member, with 3,500 goroutines, and the QCs of manifests 6%. Members get 1.6 submissions a request, and every view change repeats the manifests.
2. **Redemptions leave the inline path or fill the leader's link.** The leader sent 36 MB/s with them and 6 without, and the time until the cut rose from 23 to 87 ms.
3. **With gateways the members mostly wait, and the largest excess is before the cut:** 16 ms of 45. The leader makes a cut every 16 ms, and its machine is the only busy one: it is also its site's relay, and makes 56 writes a block against a follower's 12.
   Each round of votes adds another 8 ms to its limit. An ICMP echo between these machines took 1.1 ms more than its least at the median, 6.7 at the p90 and 21 at the p99, so part of that is the hosts'.
4. **The tail is an origin on a slow machine.** The quorum hides a slow voter, but a client waits for its own origin. So clients should leave a slow origin sooner. Between a fifth and a half of the typical requests went to an origin at another site.
5. The disk is 2 to 4% everywhere, and is not worth work.

## The incident on 500 machines

These are periods of [the large run](large-run.md#500-machines), whose members had 4 cores. The cells are as above. The slowest 1% after the return include calls of the site that had been cut off.

| Phase of a request | No fault, 30 to 60 s | The site returns, 85 to 95 s | Later, 155 to 209 s | Ten liars, 209 to 225 s | And a flood, 225 to 250 s |
|---|---|---|---|---|---|
| The lab dispatches and signs | 0.5; 2 | 1; 3 | 0.6; 2 | 0.9; 1 | 0.7; 0.6 |
| To the origin, and admission | 4; 44 | 80; 64 | 5; 45 | 25; 29 | 24; 25 |
| To the leader, until the cut | 20; 68 | **840; 6,654** | **104**; 190 | **425; 3,443** | **1,662; 18,655** |
| The cut's way | 18; 21 | 46; 38 | 19; 20 | 40; 25 | 32; 22 |
| Building the block | 8; 11 | 352; 296 | 12; 14 | 161; 327 | 244; 171 |
| Two WAL writes | 4; 6 | 13; 16 | 4; 5 | 11; 6 | 9; 7 |
| The prepare votes' way | 23; 28 | 151; 122 | 21; 22 | 146; 486 | 450; 303 |
| The commit votes' way | 18; 35 | 104; 45 | 19; 46 | 64; 160 | 189; 140 |
| The answer and its check | 4; 38 | 70; 33 | 6; 76 | 18; 16 | 22; 21 |
| **Total** | **100; 253** | **1,657; 7,270** | **190; 420** | **891; 4,493** | **2,633; 19,343** |
| The limit of the typical request | 37 | 40 | 40 | 47 | 39 |
| A block's commit at half of the members, 90% and the last | 71, 85, 169 | 95, 3,823, 5,886 | 74, 95, 176 | 231, 371, 7,111 | 824, 10,851, 16,660 |
| The median machine's cores: computing, sending, stolen, idle | 0.7, 0.9, 0.6, 1.6 | 1.2, 1.2, 0.4, 1.1 | 0.8, 1.0, 0.4, 1.6 | 1.0, 1.4, 0.3, 1.1 | 1.1, 1.2, 0.4, 1.4 |
| The last to commit | Three members with 1.2 to 2.3 cores stolen, in 73% of the blocks | A member that was catching up | Two with 1.4 to 1.7 cores stolen, in 47% | Liars, whom their peers read late | Liars |

Without a fault, the first 90% of members spent 13% of a block's time on building it, 6% on disk, and 82% waiting for the cut and the votes. Beside the liars, building took 32 to 51%, although over a core of each machine was idle.
The kernel and the tunnel then used 0.9 to 1.1 cores, which is about what the tunnel's one thread can.

## After the tuning

These runs are of `9237f40b`, on three other sets of machines. Each column is the run with the median total. The hosts were slower than in the first table: the earlier request path had a p50 of 111 to 144 ms on them, against [85 to 90](machine-for-each-member.md#the-runs-for-the-choice) on earlier ones.
So compare builds only in [the alternating runs](../docs/performance-machines.md#scenarios). **"Light" is not a valid run.** A crash in the client, since fixed, ended one of its ten load machines, and the others were short of CPU time. Of its requests 8% timed out, and of those in the overload 38%.
An earlier attempt at "Light" on all three councils was invalid too, through a setup time that was too short and through missing load machines. Its p50 was 276 to 792 ms.

| Phase of a request | Gateways | With redemptions | Light | Overload | Frozen |
|---|---|---|---|---|---|
| The lab dispatches and signs | 0.3; 0.8 | 0.8; 0.8 | 25; 54 | 2; 1 | 0.4; 0.9 |
| To the origin, and admission | 4; **71** | 6; 33 | 260; **771** | 37; **2,368** | 12; 5 |
| To the leader, until the cut | 21; **94** | 22; **140** | **279**; 451 | **193**; 142 | 26; **337** |
| The cut's way | 17; 19 | 19; 24 | 68; 76 | 21; 18 | 20; 15 |
| Building the block | 4; 7 | 8; 11 | 156; 236 | 54; 40 | 8; 13 |
| Two WAL writes | 4; 4 | 4; 5 | 13; 16 | 4; 3 | 5; 7 |
| The prepare votes' way | 24; 22 | 25; 26 | 154; 186 | 66; 50 | 40; 50 |
| The commit votes' way | 20; 18 | 24; 24 | 95; 97 | 168; 84 | 20; 29 |
| The answer and its check | 4; 20 | 7; 14 | 66; 106 | 50; 36 | 12; 7 |
| **Total** | **98; 255** | **115; 278** | **1,116; 1,993** | **596; 2,743** | **142; 464** |
| The limit of the typical request | 42 | 42 | 40 | 38 | 52 |
| The typical request of each run, in multiples of its limit | 2.7, 2.3, 2.2 | 3.1, 2.8, 2.7 | 31, 28, 16 | 15, 16, 14 | 2.2, 2.6, 2.7 |

| Half of the members, 90% and the last | Gateways | With redemptions | Light | Overload | Frozen |
|---|---|---|---|---|---|
| Has the cut | 12, 20, 33 | 13, 23, 32 | 60, 113, 308 | 18, 31, 48 | 15; the paused ones after 10 s |
| Prepare vote | 18, 32, 60 | 22, 39, 64 | 145, 345, 654 | 52, 137, 452 | 18, 30, 49 |
| Commit vote | 43, 55, 72 | 50, 62, 76 | 318, 413, 650 | 120, 172, 459 | 51, 71; a paused one |
| Commit | 73, 101, 125 | 80, 107, 131 | 452, 581, 1,786 | 190, 433, 833 | 93; the paused ones after 10 s |

| Shares | Gateways | With redemptions | Light | Overload |
|---|---|---|---|---|
| The first 90% of members, in a block: computing; on disk | 9%; 5% | 12%; 4% | 26%; 2% | 34%; 2% |
| Waiting for the cut; for prepare votes; for commit votes | 17%; 32%; 38% | 17%; 32%; 35% | 13%; 32%; 27% | 9%; 27%; 29% |
| The median machine's cores: computing, sending, stolen, idle | 0.28, 0.42, 0.18, 0.86 | 0.48, 0.42, 0.19, 0.85 | 0.60, 0.94, 0.31, 0.14 | 0.76, 0.42, 0.08, 0.65 |
| The leader's | 0.33, 0.52, 0.38, 0.76 | 0.48, 0.62, 0.22, 0.67 | 0.65, 0.92, 0.31, 0.09 | 0.75, 0.35, 0.31, 0.60 |
| The member that was last most often: its share of the blocks, and its stolen cores | 29%, 1.0 | 32%, 1.1 | 71%, 0.6 | 64%, 0.7 |

The last member was a slower machine in every column. Redemptions now add 1 ms before the cut instead of 64, and the leader's machine is no longer much busier than the others.

### What stands in the way of twice the limit

| Load | Obstacle | Measurement |
|---|---|---|
| 2,000 a second, 14 ms above twice the limit | Each of a request's messages is late by 4 to 13 ms, because it wakes threads and tunnels on hosts that withhold their cores. Votes also pass through relays. | The cut and the two rounds take 61 ms against a limit of 31, while 0.9 cores are idle. Five members on idle cores, with `scenario run --members 5 --rate-factor 0.1 --times`, took 46 ms against a limit of 36. |
| The same | A request waits for the next cut. | The leader cuts every 18 ms, which adds 9 ms on average. [More cuts cost cores](block-interval.md). |
| The slowest 1% | A client waits for one origin, and copies its call only once that is late. | Their origins had 0.9 cores stolen against 0.25, and another member answered 91% of them. |
| From 9,000 a second | Requests probably leave the inline path, and a batch adds a round trip and a wait. | The p99 at 9,000 is 345 to 598 ms, against 248 to 276 with the earlier path. The phases at that rate were not examined. |
| Light clients with devices | Packets. A device asks 11 members for each redemption, and each call travels alone. | Sending takes 0.94 of a machine's 2 cores and computing 0.60, and 0.14 are idle. With 4 cores the same load has a p50 of 100 ms. |
| The highest rate, 16,000 against a limit of 150,000 | A member uses 57 to 59 µs for a request, of which its signature needs 12 to 14. Besides, a block waits for the 21st-fastest of these machines. | The median machine has 0.5 to 0.65 cores idle in the overload, and the members that are last take over 0.5 s to build a block. |

## The main job on machines of 4 cores

The machines above are too small for a thousand light clients. A model therefore also measured `985428ab` with 31 members and 20 load machines of 4 cores each, in `steady-light --redeem 0.9 --time-factor 2`:
1,000 requesters, 1,000 devices and 2,000 requests a second for 30 s. The members' times come from histograms whose buckets are a factor of 1.4 apart. All times are in milliseconds.

The limit at the worst site is about 60: 54.5 for propagation, 3 for the tunnels, and 3 for two fsyncs and two QC checks.

| | Five gateways, no redemptions | Main job, better run | Main job, worse run |
|---|---|---|---|
| A request: typical; slowest 1% | 79; 122 | 118; 406 | 252; 979 |
| The slowest 1% at the worst site, and its ratio to the limit | 128; 2.1 | 463; 7.7 | 1,097; 18 |
| At its member until a block has it; from there to the commit (typical) | 21; 51 | 36; 69 | 102; 101 |
| A typical block's vote, from its cut's arrival: half of the members, 90%, the last | 2, 5, 8 | 3, 6, 15 | 3, 13, 20 |
| Its prepare QC | 26, 37, 37 | 31, 42, 43 | 41, 52, 54 |
| Its commit | 55, 62, 70 | 65, 76, 81 | 81, 93, 107 |
| The commit of each member's slowest 1% | 112, 125, 149 | 124, 377, 628 | 232, 465, 1,323 |
| The median follower's cores: computing, in the kernel, on disk, stolen, idle | 0.32, 0.52, 0.11, 0.51, 2.45 | 0.75, 0.74, 0.07, 0.76, 1.67 | 0.74, 0.77, 0.05, 0.76, 1.61 |

Three more runs on other machines had 244, 1,194 and 1,036 at the worst site. The median machine mostly waited for messages. The three members with the latest votes were among the five with the most stolen time in both runs,
and the leader's consensus goroutine did nearly twice a follower's work. Capacity ended near 5,300 redeemed actions a second with 1.7 of 4 cores in use, which looked like a serial stage.
[speed-at-full-size](speed-at-full-size.md#where-the-time-goes) has the tables after the work on this load.
