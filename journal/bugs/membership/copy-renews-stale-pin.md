# The age of a pin is its file's modification time

This covers `copy_renews_stale_pin` and `pin_not_renewed`.

**Found by** models that tested the documented limits and the clients.

**How it showed.** `exec` accepted a plain copy of a stale `council.json`, and a file dated in the future. A `proxy` that could write the file but did not own it went stale in silence.

**Cause.** Any copy sets the modification time, and only the owner may set it explicitly. That error was discarded.

**Fix.** `council.json.confirmed` holds the membership's hash and the time of the confirmation; released programs would refuse a new key in `council.json`. Without it, the age is that of the pinned membership.
A time that is over an hour, or half of `--max-pin-age`, ahead does not count. The record is replaced by a rename, which needs no ownership, and a failure is logged with the time at which the pin goes stale.

**Cost.** A device whose membership is over 30 days old needs one `council update` at the upgrade. Whoever distributes `council.json` to read-only devices must send both files.

**Tests.** `TestModificationTimeDoesNotRenewPin` and `TestRenewalLeavesCouncilFileUntouchedAndReportsFailure`. The fixture of package `enforce`, `exec.txtar` and `TestIdleProxyKeepsItsPinWithinShortMaxAge` set or read the
modification time, and now use the record or `--max-pin-age`.
