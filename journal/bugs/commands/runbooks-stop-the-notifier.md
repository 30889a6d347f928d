# Two runbooks stopped the notifier's events

**Found by** a model that tested the release's runbooks.

**Symptom.** After "Upgrade", a notifier of a council without a recent membership change exited with `stale pin`. After "Successor council", the receiver refused every signature.

**Cause.** The first renewed `council.json` only on devices. The second gave the cursor a new path, from which the default secret's path derives.

**Fix.** "Upgrade" starts with `council update` on every machine, and "Successor council" passes the old secret. The programs are unchanged.

**Tests.** The steps were carried out on real processes. They have no Go test.
