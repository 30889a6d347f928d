# `set-rules` was denied just after an upgrade

**Found by** a model that tested the upgrade.

**How it showed.** Three of four members were upgraded, and `/readyz` passed on each. `set-rules 4` was denied with "0 members are ready for rules version 4; upgrade more members".

**Cause.** A member submits its readiness from a task that runs once a second, and only while it votes. The proposal was ordered first. The same race follows each switch.

**Fix.** The command waits, up to `--timeout`, until f + 1 members report that a quorum's readiness is logged. An earlier submission by the member would only shorten the race.

**Cost.** With too few upgraded members, the denial comes after `--timeout`.

**Test.** `TestSetRulesWaitsForTheReadinessOfUpgradedMembers`.
