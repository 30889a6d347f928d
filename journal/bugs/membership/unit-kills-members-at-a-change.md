# The systemd unit killed every member at a membership change

**Found by** a model that tested the release's runbooks.

**Symptom.** Within 100 ms of any membership change, every member under the shipped unit died of SIGSYS, and again at each restart. The fourth and fifth releases have it.

**Cause.** A member rewrites `council.json` after a change, and `disk.copyOwner` always called `fchown` on the replacement. The unit filters that call, and systemd's default action is to kill. The only trial under systemd was older than that write.

**Fix.** `copyOwner` calls `fchown` only for a change that the process may make, so never for a member's own file or for one that root has copied there. The unit has `SystemCallErrorNumber=EPERM`, so a filtered call fails. Either change alone is enough.

**Costs.** A process that is not root but has `CAP_CHOWN` no longer gives a replaced file to its earlier owner.

**Tests.** `TestMembersRunUnderTheUnitsSystemCallFilter` and `TestUnitFailsAFilteredSystemCall`. Every member process of `test/membership` runs under the filter that is read from the unit, with the action that kills.
