# An audit reports a result under an unconfirmed membership

**Found by** a model that tested the audit commands. It is [fixed](../../pin-age.md): the audit exits 4 unless a flag names the membership.

**How it shows.** An auditor's `council.json` ends at a retired membership, and it reaches only members that hide or have missed the change. The audit warns after 3 s, and exits 0. With a quorum of the retired keys, one such member can serve a forged log.

**Why no check closes it.** The released manual promises that an audit needs one member and no quorum, and the runbook for a successor council exports the log from the survivors. The last survivor of a council that never changed sends the same bytes as that member.
One honest member that knows the change is enough to stop the audit, and a current `council.json` prevents the forgery.

| Option | Why not |
|---|---|
| Exit 4 without a confirmation | No council with fewer than f + 1 survivors could be audited. `TestHaltedCouncilIsAuditedAfterRotation` requires that. |
| Require f + 1 equal tips when that many answer | The adversary answers at one address. Honest survivors can also differ by the last blocks, which the export needs most. |
| Refuse a recent tip, since a live council could confirm | The adversary dates its tip 31 s back. An auditor whose firewall admits one member would be refused. |
| Limit the pin's age, as for devices | Auditors never renew `council.json`, so the limit would end audits in the halt in which it cannot be renewed. |

**Test.** `TestAuditOfOneMemberDetectsARetiredMembership` was the expected failure.
