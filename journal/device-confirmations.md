# What a redemption costs the device

Status: built, and measured with 7 members. The gain of each change with 31 members is not measured.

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
   After any failure of a stream, as with a released member, the device makes calls for up to 30 s.
5. **An interval that follows the load.** It is three quarters of a redemption's usual duration, less that of a confirmation, and 10 to 100 ms. A council that is short of CPU thus gets fewer queries.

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
