# `council update` did not renew the pin of a released guard

**Found by** a model that tested the connectors (`enforcement/update_leaves_previous_pin_stale`).

**Symptom.** A controller built with package `enforce` of 263f522 refused every approval as `stale pin`, although the upgraded `council update` ran daily.

**Cause.** That release reads the modification time of `council.json`, and the command now wrote only `council.json.confirmed`.

**Fix.** The command also sets the modification time. That takes the owner of the file or root, and the released command made its user the owner.

**Failed attempt.** Setting it in `pinfile.Store` made guards modify the file too, which `TestRenewalLeavesCouncilFileUntouchedAndReportsFailure` forbids.

**Costs.** None.

**Tests.** `TestScripts/council_update_time`.
