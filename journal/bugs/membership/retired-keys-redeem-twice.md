# One member with retired keys decides for a client that has an old council.json

This covers `retired_keys_redeem_twice`, `forged_certificate_redirects_redeem` and `forged_transition_stops_proxy`.

**Found by** a model that tested the documented limits.

**How it showed.** After a rotation, one member of four answered from a private council that ran with the old keys. `redeem` accepted a used approval, `request` approved
a suspended principal, and `governance suspend` succeeded without effect. A forged transition inside a certificate led `redeem` to the forger's own address, with no faulty member at all. One
on a stream left `proxy` and `notify` unable to follow the real council.

**Cause.** The client took a valid signature of its membership as final, and adopted every validly signed transition. Only `enforce` and `council update` asked whether the membership was the latest.

**Fix.** `trustroot.Poll` has the rule, for clients, `council update` and members:

- A transition needs f + 1 API addresses of the outgoing membership. They must report the same seal, and not just the same successor, because the seal pins the history.
- A membership is the latest if f + 1 authenticated members know of no successor. They must have just committed a block, [or be a quorum](stale-member-confirms-retired-keys.md). Without that, f faulty members and
  one honest member that was cut off confirmed a retired membership, also for `exec`.
- Any valid successor shows that a membership is retired, even a forged one. A client never confirms that membership again. No faulty member can abuse this, since it takes a quorum of keys.

Every submission and read passes through `runConfirmed`, which confirms beside the call and repeats the call if the membership has changed. A transition from a stream or a certificate only starts a confirmation.
A confirmation lasts 30 s, and a busy client renews it after 25 s without waiting. `enforce` needs one that began after its redemption did. The unpinned query after a key mismatch now has a timeout.

**Costs.** Measured with the simulated clock of `apitest`: 31 members, the client at a site of 7, and the next site 26 ms away. That counts round trips, and no CPU time.

| | 263f522 | Now |
|---|---|---|
| One request of a new client | 30 ms, 1 TLS handshake | 78 ms, 18 handshakes |
| The same with a confirmation under 25 s old | | Under 35 ms, 1 handshake |
| The same with a file from before a rotation of all keys | 129 ms, 14 handshakes | 260 ms, 118 handshakes |
| 1,000 clients with a request every 3.3 s: the first request | 30 ms | 78 ms |
| The longest of their 10,000 later requests | 30 ms | 30 ms |
| Their handshakes in all | 11,000 | 17,551 |

Those clients add 11 `GetCouncil` calls each in 25 s, which is 440 a second for the council. A member allows 500 handshakes a second, so 2,000 one-shot requests a second could not all confirm.
`request` therefore passes its confirmation and the confirmed changes to its next run, in the user's cache directory. That is not the record beside `council.json`, because a `request` must not renew a device's stale pin.
Other commands confirm in each run. A cold `get` takes four round trips instead of three.

On real processes, `bulwark-lab run --clients 1000 --rate 300 --duration 35s` on the national WAN used 24 and 28 CPU seconds in the clients, against 16 to 21. The machine was overloaded, so its latencies do not compare.
When all 1,000 clients of that one process made their first confirmation at once, they ran short of CPU, and the p99 was 10 and 22 s. `WaitReady`, which connects ahead of the first call, now starts the confirmation too; the p99 was then 0.4 and 0.6 s.

A client now needs f + 1 reachable members for any result, and f + 1 of each outgoing membership at their addresses. Before, one was enough.

**Failed attempts.** At first a client asked the nearest f + 1 members for 300 ms before it asked all, and began only after its clock check. Beside ten frozen members a cold request then took 616 ms, against a bound of 291 ms.
It now begins with the clock check, and asks all after 180 ms. With that timeout for renewals too, every client of a slow council connected to every member, so a renewal waits 2 s.

**What no protocol can fix.** Take a client whose file ends at membership M, and an adversary with a quorum of M's signing keys, f + 1 of its transport keys, and control of the client's connections. It can run
M's members with the unchanged program, and hide all others. The client then receives exactly the bytes of a world in which M was never replaced and f members are down. It must accept in that world, so it accepts in this one.
Only outside knowledge separates the two: a newer file, a limit on the file's age, or signatures that honest members can no longer make after they erase a key.
An audit must also work with one survivor, so by the same argument one faulty member is enough against it if nobody else is reachable. It prints a warning then.
`TestAdversaryWithRetiredKeysAndEveryConnectionIsDetected` shows the remainder. Every client now [limits the age of its file](../../pin-age.md), and an audit no longer goes on with a warning.

**Tests.** `client/confirm_test.go`, `TestRetiredKeysCertifyNothing`, `TestPollDecision` and `TestHaltedCouncilIsAuditedAfterRotation`. `TestUnauthenticatedAnswersConfirmNothing` passed before the fix too: an unpinned
answer could already support only a transition.

**Changed tests.** `TestOneRequestMakesOneHandshakeAtNearestSite`, `TestColdHistoryTakesThreeRoundTripsAndAWarmOneTakesOne` and `TestClientLeavesPoolThatItCannotReach` required a result on one member's word. They keep their limits,
and their clients now start with a confirmation. `TestConfirmationRunsBesideFirstRequest` bounds the request without one. With a forged transition, `TestRetiredKeysCertifyNothing` required the device to contact the forger's addresses.
It now requires a report of the forgery, and that the same guard keeps working.
