# From socket to vote to socket

**Problem.** Go's scheduler and `sysmon` took 22% of the members' CPU time, and sockets 14%. `perf record -e context-switches`
showed about 56 sleeps of a member for each block: 16 of an idle thread, 16 of `sysmon`, 16 in the poller, 5 in two fsyncs and 2 in work stealing.

A sleep is expensive in a virtual machine. At 2,000/s `perf` saw 12.7 cores where the kernel accounted 18, and each variant below that removed
context switches saved 20 to 45 µs for each. So the count of context switches is the measure, and it also works on a busy machine.

Unless stated, figures are for 31 members on 32 vCPUs with `examples/national-wan.json` and `--leader-order none`, in runs of 4 to 6 s.
The host was shared: equal builds differed by up to 2.4 cores, and p99 by 14 ms. Each figure is one run, and the worse ones are shown.

## What was kept

| Change | Own gain |
|---|---|
| 1. Socket and timer system calls that do not tell the scheduler (`transport/nonblock`), also in the WAN emulation | Not resolved singly: the host withheld much of its CPU time during that run. With 2 and 3, `sysmon` sleeps half as often. |
| 2. The sender writes a frame of up to 32 KiB itself, if the socket has room | Not resolved singly, for the same reason. |
| 3. The goroutine that has an event runs the replica's turn | 216,000 and 209,000 context switches a second against 253,000 and 256,000. Cores 17.2 and 14.8 against 15.7 and 16.4, which is within the noise. |
| 1 to 3 together, with a timerfd for the replica's deadline | At 2,000/s, 17.4, 18.9 and 18.5 cores against 19.5, 22.0 and 19.3, and 252,000 switches against 345,000. Idle, 2.6 cores against 3.8. |
| 4. Idle members omit repeated heartbeats. A cosignature joins the next write, and is verified when a checkpoint is read. | An idle council keeps 0.6 cores of the machine busy, against 2.6 for the release in the same sitting, with 18,000 switches against 91,000. Cosignatures were 0.07 cores of verification and 930 writes a second. |

**None of them moved the latency.** The median was 53.4 ms against 53.3, and the worst site's p99 81.7 against 78.3. I had expected 2 to 3 ms from about twenty
handoffs. The wait is in the block interval and the fsyncs: with the data on tmpfs the median fell from 70.9 to 53.7 ms on a host with a slow disk.

The emulation wakes a receiver twice for each message, when the bytes arrive and when they are due. An idle council used 0.93 cores with it and 0.75
without, both including the 2 s before members count as idle. Its timers were 0.2 cores at 2,000/s. A sender could arm the receiver's timer through
a shared descriptor and save the first wake-up. That would improve only the lab's figure, and was not built.

### Idle heartbeats

A longer interval for all was rejected earlier, because it delays the watermark and the detection of a dead leader. Now a heartbeat is omitted only if it would repeat
the last one's position and watermark, and both members have had no work for 2 s. The leader is never idle. A member that gets work says so at once, and counts
its peers' silence from then. The price is that a member which died in the last second of an idle period can be chosen as a relay or a successor, as can one that dies just after the request.

## A wrong rule

At first every goroutine ran the turn for its own result. For the preverifier that turn executes the block, so verification and execution no longer
overlapped. Nothing showed at 2,000/s, but 14,000/s without a WAN collapsed into 18 view changes. With the turn handed over after a task of 2 ms or more, the same load had p99 311 ms and none.

## What did not work

| Attempt, at 2,000/s | Result |
|---|---|
| fsync through Linux AIO, so that no thread blocks (`experiments/asynchronous-fsync.patch`) | Members 16.6 and 16.3 cores against 18.3 and 16.6, but the whole machine 18.2 and 18.2 against 18.6 and 17.4. The work moves to kernel threads. |
| The WAL's write and fsync without telling the scheduler (same patch) | 17.1 cores against 17.5 for AIO, on a starved host. A slow disk would stop the garbage collector, and with it the process. |
| `GOMAXPROCS=1` | 14.2 and 14.3 cores against 18.3 and 16.6, but the worst site's p99 98 and 190 ms against 89 and 81. With AIO, 101 and 122 ms. |
| `GOMAXPROCS=2` | 14.1 and 13.8 cores against 16.6 and 14.3, at the same latency. At 300/s, 10.3 against 10.9, and 3 ms more at p99. Too little for a rule that raises it again under load. |
| Heartbeats aligned by the wall clock (`experiments/aligned-heartbeats.patch`) | 0.6 to 0.9 cores before votes were bundled. After it, 14.4 and 14.4 cores against 16.6 and 14.3, and 14.7 with one phase for each site. The bursts would also bias the measured round trips. |
| 3 ms of timer slack instead of 0.5 ms (same patch) | 13.5 and 14.0 cores against 16.6 and 14.3. It helps only the lab, and lengthens the scheduler's own sleeps. |

One epoll loop for all peers was not built. A reader that the poller wakes already runs on the polling thread, so the loop would save only the read that returns `EAGAIN`.
Nor was one write for each peer and turn: a turn rarely has two messages for one peer, and a relayed proposal would wait for the turn's execution.

## Roofline

At 2,000/s and 100 blocks/s, with bundled votes:

| Necessary work | Count a second | Cost of one | Cores |
|---|---|---|---|
| Messages: 175 of consensus, 93 heartbeats and 45 of requests for each block | 31,000 | about 25 µs of system calls and TLS, and one wake-up of 30 µs | 1.7 |
| fsyncs | 6,200 | about 100 µs, and 2.8 wake-ups | 1.1 |
| Signatures and execution, as profiled | | | 4 to 5 |

That is 7 to 8 cores and 48,000 context switches a second, against 14 to 17 cores and 210,000 measured. The excess is mostly wake-ups: the emulation's second one,
`sysmon` during each fsync, the handoffs to the preverifier and the WAL writer, and those inside `net/http`. Each handoff wakes a spare thread, which Go offers no way to prevent but `GOMAXPROCS=1`.
