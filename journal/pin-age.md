# The age of a pin, and audits without a confirmation

**Problem.** Only devices limited the age of `council.json`. For every other client, [a quorum of retired keys](bugs/membership/retired-keys-redeem-twice.md) could pass for the council for ever.
An [audit](bugs/audit/audit-under-unconfirmed-membership.md) did not even need f + 1 addresses: it warned and exited 0.

**Decision.** Every command and the Go client refuse a pin that is older than 30 days, and an audit exits 4 without a confirmation. Both need outside knowledge to go on,
and one flag supplies it: `--membership HASH` names the latest membership. No retired key can forge a QC of that membership, so the flag is as good as a current file, and fits on paper.

| Question | Choice | Rejected |
|---|---|---|
| Where is a client's record? | In the user's cache, where `request` already kept one. A confirmation rewrites it at most once an hour. | `council.json.confirmed`: the file is often read-only, and a user's command must not renew a device's pin. |
| How does a Go program find it? | `LoadCouncil` remembers its path, so the documented `LoadCouncil` and `New` keep working. | A new constructor: every existing program would have failed at its first restart after 30 days. |
| May `council update` renew a stale pin? | Only with the hash. | Yes, as for devices before. The same adversary answers the update, so a daily job on a machine that was off for a year would have trusted it. |
| Offline `verify`, and a mirror? | The same limit. The record beside the file, the user's cache or the hash satisfies it. | Accepting entries that are dated within 30 days of the confirmation: leaked keys choose the date. A record in `mirror.json`: whoever supplies the mirror writes it. |
| An idle process? | It confirms four times within the limit, and reads the files again once its pin is stale. | Nothing, which would fail a gateway for emergencies when it is first needed. |
| A client's clock is slow? | A record up to the limit in the future counts, and so does a membership that starts in the future. | The devices' limit of an hour, which a wrong time zone exceeds. A record from a fast clock then lasted twice the limit, until it got [the members' time](bugs/membership/fast-clock-prolongs-pin.md). |
| `exec --membership`? | A usage error. | In a device's script it would lift the limit for good. |

An audit used to allow 3 s for a confirmation, because it went on without one. It now allows `--timeout`, and 3 s only with the flag. A command that follows the log treats
a failed confirmation as an outage. `audit prove` needs one too, although f + 1 members of a halted council report its entry: the checkpoint could still be forged.

`status` and `sign` need no confirmation for their result, so at first they renewed nothing, and a job that ran only those would have failed after 30 days.
They now confirm the membership if its record is over an hour old.

**Costs.** A machine that neither reaches the council nor gets new files for 30 days needs the hash. So does the first run after the upgrade, if the membership is older than that
and neither `request` nor `council update` of the fourth release ran within that time. A clock that is over 30 days fast makes a pin stale.
A submission reads the wall clock twice more, and no file.

**Stored fixtures.** The stored councils age. Their test now renews a copy of `council.json` by the changelog's step, under a limit of 1 s. I looked for other tests that would start to
fail on some date by running the packages that use a fixed genesis with a default of one day, which that genesis had exceeded. `apitest` and `provision.Connect` now lift the limit.

**Remainder.** A client with an unexpired pin receives the same bytes from leaked keys as from a council that never changed. `TestAdversaryWithRetiredKeysAndEveryConnectionIsDetected` shows both sides.

**Tests.** That one, `client/pin_test.go`, `stale_pin.txtar`, `TestAuditOfOneMemberDetectsARetiredMembership` and `audit.txtar`.

**Changed tests.** `TestHaltedCouncilIsAuditedAfterRotation`, `TestAuditProveReadsFromRestartedSurvivor`, `audit.txtar` and `exec.txtar` pass the hash. Any script that audits a halted council,
or whose genesis is over 30 days old, needs the same change: take `membership_hash` from `council show --json`.
