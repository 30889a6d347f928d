# `member keygen` refused a newly mounted disk

A model that read the code noticed that the deployment guide says to mount a disk at the member's directory, while the command refused the `lost+found` of a new ext4 file system.

**Fix.** The check for an empty directory ignores that entry, and the cleanup after a failure leaves it.

**Test.** `TestKeygenAcceptsANewFileSystem`.
