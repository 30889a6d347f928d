# Any local user could make a device's `council.json` expire

**Found by** a model that tested the connectors.

**Symptom.** A user who held `flock` on `council.json.lock` kept every confirmation from being stored, until `--max-pin-age` refused all approvals.

**Cause.** An earlier fix gave the lock file mode 0644, so that a device could open one that root had created. `flock` needs only read access.

**Fix.** `disk.CreateLockFile` gives the file the owner and group of its directory, and access only for those who can replace files there.

The same model then showed that this blocked a device whose directory changed its owner after root had run `council update`. A writer of the directory
now replaces a lock file that it may not open. If root holds that lock at the same moment, the two writes are not serialized.

**Test.** `TestOnlyWritersOfTheDirectoryCanOpenTheLockFile`, `TestLockFileOfAnEarlierOwnerIsReplaced`.
