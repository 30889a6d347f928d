# A thousand light clients could keep a slow council slow

A model that timed `ten-members-lie` on 32 busy cores found it: the longest waits were 2, 18 and over 30 s, where 263f522 had 6 to 9 s. These fixes removed a part of it, and the [routing by load reports](../../load-reports.md) the rest: `ten-members-lie-light` with redemptions has since had a longest wait of 526 ms, in one run with a machine for each member.

**Method.** The lab ran with Go's clocks [slowed](../consensus/light-clients-wait-after-mute-leaders.md) eight times, and with counters in the client. On 5 cores no call waited over 0.8 s. On 3 cores the clients' process fell behind,
and started a quarter of its calls on time. With 13 members in real time, 263f522 was about as slow as the new code: 10.8 s against 9.0 s, in one run each.

| Load that 263f522 did not have | Fix | Peak a second on 3 cores, in one run each |
|---|---|---|
| Each member that held a call for 100 ms got a ping, also for the ten copies of a call. | The first ping waits for twice the latency of a slow council. A submission that the whole pool holds causes none. | 6,100 pings with the first rule, and 3,000 with both |
| After 25 s, a renewal of the membership's confirmation dialed other members in place of the slow ones, and after 2 s all. | From 15 s, the client renews it at the f + 1 members to which it is connected. No call waits for that, and the former renewal follows if it fails. | 12,000 dials and rising, when the run was stopped. Now 600. |

**What these fixes left.** The second run answered every call, but its longest wait was 26 s. Its slow period began with 6,900 hedges and probes in one second, which are [the copies at the start of an overload](../consensus/light-clients-amplify-start-of-overload.md).
A starved client also takes about half of its pings for overdue. 263f522 was not run in this setting. A client whose pool lacks a member still renews by dialing.

**Cost.** A client asks f + 1 members every 15 s instead of every 25 s. On a slow council it leaves a frozen member up to 0.9 s later: 666 ms instead of 516 in `TestSlowCouncilLeavesNoCallWithTwoFrozenSites`.

**Tests.** `TestRenewalOnSlowCouncilOpensNoConnection`. Those of the pings [went with the pings](../../changed-tests.md#every-test-of-the-fourth-release-that-is-gone).

**On 32 quiet cores,** in three alternating pairs with 1,000 light clients:

| Scenario | 263f522 | With the fixes | Clients' CPU seconds |
|---|---|---|---|
| `ten-members-lie` | 5.4, 3.9, 5.2 s | 4.7, 2.4, 3.0 s | 48 to 52, against 60 to 66 |
| `ten-leaders-mute` | 5.8, 5.2, 5.3 s | 6.7, 5.9, 7.2 s | 50 to 67, against 72 to 116 |

The last run had begun to collapse again at its end.
