# What a redemption costs the device

Status: built. A device with a client of its own still sends f + 1 queries for each redemption. The gain of each change with 31 members is not measured. [Query frames](query-frames.md) have since replaced the streams.

## The problem

Beside each redemption, package `enforce` asks f + 1 members whether its membership is the latest. In the [first profile](redemption-load.md#profile) HTTP/2 calls took 37% of the clients' CPU time,
QCs 10%, and reading `council.json` 6%. A gateway on a fast network made ten calls for each redemption.

## What the check protects

The keys of a retired membership may leak, and one faulty member can then [certify anything](bugs/membership/retired-keys-redeem-twice.md) for a device that has missed the change. Only an honest member's word refutes that.
So the device needs answers from f + 1 *addresses*, to queries that it sent after the redemption began.

| Option | Verdict |
|---|---|
| Rely on a confirmation for some seconds | Keys that leak at their retirement would work for that long. |
| Rely on it for what remains of the 3 s in which a member counts as current | The longest window stays the same, but today an attacker must also cut off an honest member to use it. |
| Have the members sign the answers, and one member collect them | Their keys are the ones that have leaked. |
| Have the members announce a change | An attacker can keep the announcement away. |
| The same queries, shared and cheaper | Chosen. |

A device with a client of its own therefore still sends f + 1 messages for each redemption.

## The changes

1. **A cache of QCs.** It held 256 heights, a few seconds, while approvals are redeemed for a minute. It now holds a digest of each of the last 8,192 or more. Members use it too, for the QC that a released client embeds.
   Accepting any QC on a header of the member's own chain would be cheaper, but a member that lacks the header would refuse the same block.
2. **The pin.** A redemption makes one `stat` call. It reads `council.json` again if that has changed, or was written within 2 s of the last read, and its record once that is an hour old. It no longer verifies its two certificates a second time.
3. **Pacing.** Rounds ran one after another, so a fast network got one in each round trip, and on a slow one a redemption waited for two. They now overlap, and start at most every 10 ms.
4. **Streams.** A device that has confirmed within 30 s sends its queries on one `ConfirmStream` to each member, and no answer has the header. The stream is separate from that of the submissions, whose reader waits for a confirmation when it gets a transition.
   After any failure of a stream, as with a released member, the device makes calls for 2 s. That was up to 30 s, also after every partition.
5. **An interval that follows the load.** It is three quarters of a redemption's usual duration, less that of a confirmation, and 10 ms to 1 s. A council that is short of CPU thus gets fewer queries.

A `Guard` also has at most 512 redemptions in progress. A burst waits before anything is sent, since a redemption that times out may have used its approval.

## Measurements

Seven members and the clients shared 4 cores of a busy AMD EPYC. One program had a switch for each change, and the rows of a load alternated. Each cell has three runs.

    bulwark-lab run --members 7 --redeem 0.9 --retries 10 --rate 600 --duration 6s --redeem-delay 3s

| Load | Changes | Clients' CPU time, s | Members' CPU time, s | Queries a redemption |
|---|---|---|---|---|
| Gateways, 600/s | None | 5.1, 4.8, 4.1 | 12.1, 11.6, 9.5 | 2.95 |
| | 1 | 4.9, 4.1, 4.2 | 11.8, 9.6, 9.9 | 2.96 |
| | 1 and 2 | 4.4, 3.6, 4.1 | 11.6, 9.2, 10.6 | 2.95 |
| | 1 to 3 | 4.0, 3.2, 4.3 | 10.7, 8.7, 12.5 | 2.15 |
| | 1 to 4 | 3.7, 3.1, 3.1 | 11.2, 8.8, 9.2 | 2.15 |
| Gateways, 1,500/s for 4 s | None | 4.9, 5.4, 5.3 | 11.0, 12.3, 12.7 | 2.2 |
| | 1 to 4 | 3.8, 4.1, 3.9 | 11.1, 12.1, 11.5 | 1.18 |
| | All | 3.5, 4.1, 3.7 | 10.1, 12.1, 10.9 | 0.83 |
| `--clients 100`, 300/s | None | 3.9, 3.1, 3.2 | 8.7, 7.0, 7.2 | 3.00 |
| | 1 to 4 | 3.2, 3.1, 3.0 | 8.4, 8.0, 8.0 | 3.00 |

Together the changes save gateways a quarter to a third of the clients' time, which includes the requesters'. Each one alone is within the noise, and so is every difference for members and for light clients.
These runs are too short for the cache, and f + 1 is only 3. With 31 members and changes 1 to 4, gateways made 1.1 queries a redemption at 5,000/s and 3.0 at 2,000/s on the national WAN, in the runs of
[another comparison](redemption-witness.md#measurements). The clients there still used a sixth of all CPU time.

## Connections

A client with 31 members held 17 connections, not 11: its pool is spread over all sites, and a confirmation asked the nearest members. A requester dropped the other six after 30 s, and a device kept them.
That is enough to explain why `--clients 1000 --redeem 0.9` exceeded 20,000 descriptors.

Closing the idle ones 2 s after the first confirmation left 11, but failed `TestRenewalOnSlowCouncilDoesNotAskEveryMember`: the routing still prefers those members, so a renewal connects to them again. Reads now ask the connected pool first, so the six become idle after 30 s (`TestFrequentConfirmationsKeepOnlyThePoolConnected`).

## Reusing an answer for 3 s

Status: built, measured and not chosen, because it weakens the check. It is `experiments/confirmation-reuse.patch`.

On separate machines, devices with clients of their own caused most of a member's packets. So I built the second option of the first table, and added the announcement: a member states what remains of its 3 s, and ends the stream when it learns of a change.
A redemption inside that time sends nothing, waits one round trip, and needs f + 1 such streams to be still open. Against an adversary who delays traffic, retired keys then work until the same instant as before.

| Load | Queries a redemption, asking each time | With reuse |
|---|---|---|
| 31 members, gateways, 2,000 a second on the national WAN | 1.3 to 1.7 | 0.03, 0.04, 0.04 |
| 10 members, 100 devices with about 2 redemptions a second each | 4 | 0.75, 0.76 |

A review found what that argument leaves out. A device that is suspended while both of its clocks stop, as in a snapshot of a virtual machine, resumes with answers that look fresh, however long it slept. No local check can see that.
The rule also accepts when a packet is lost, where a query refuses. A pause must never cost a right answer, so the queries stay.

Nothing that one member passes along can replace them. The redemption's certificate, and any other signed statement, uses the keys that are assumed to have leaked.
A sound replacement needs a second key that exists only in a member's memory, and a statement under it that names the redemption and travels with the votes. That is a change of the protocol, and was not built.

## Cheaper queries

**One packet each way.** A count of TCP segments showed twice as many from clients as they sent messages. Connect writes a message's prefix and content to a pipe one after the other, and `net/http` sent each at once. The client now joins them, for submissions too.

**Less collection.** Each collection scans the stacks and buffers of every connection, and took 15% of a member with 850. The heap's headroom now grows by four times the size of the stacks, up to 192 MiB more.

These are alternating runs on 4 busy cores, in a network namespace of their own. Other jobs saturated those cores in the third round. Each row includes the one above it.

    bulwark-lab run --members 4 --clients 400 --rate 300 --redeem 0.9 --duration 16s --redeem-delay 2s --profile

| Change | Segments a second on the API ports | Collection, % of a member | Largest RSS, MiB |
|---|---|---|---|
| None | 7,885, 7,969, 17,391 | 6.7, 7.5, 8.9 | 228, 218, 237 |
| One packet for each message | 5,726, 5,732, 12,801 | 7.3, 6.0, 8.1 | 211, 224, 240 |
| More headroom | 5,709, 6,014, 7,098 | 2.7, 2.1, 3.6 | 273, 276, 310 |

In a council of 31 with 1,570 connections each, members then had about 820 MB resident, and collection still took 9%.

**A longer interval on a slow council.** The interval between a client's queries was at most 100 ms, so a light device shared none. It may now reach a second, and a redemption that ends before its query has started starts that at once.
In `TestSlowCouncilGetsFewerQueriesAndAFastOneNoDelay`, whose clock is simulated, 40 redemptions that take up to 1.5 s make 24 to 26 queries instead of 80. Without the early start, the first fast redemption afterwards took 514 ms.

**Not built.** The pools already spread the queries evenly: 31 members had 792 to 1,020 connections each. Avoiding the leader needs a twelfth connection from each device, and a client does not know who leads.
The member's handler, with its locks, was under 1% of a member. The rest of a query's cost is the packets and the HTTP/2 server.
