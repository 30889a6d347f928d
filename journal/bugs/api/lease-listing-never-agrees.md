# A list of leases timed out on a healthy council

A model found it with 50 acquisitions a second on ten members in five sites: 4 of 10 runs of `bulwark leases` exited 4.

**Cause.** The client needed identical pages from a quorum, and each member read at its own tip. [Its repetitions](repeated-read-never-agrees.md) could not recover either.

**Fix.** Members list leases and freezes [as of one certified block](../../listing-leases.md).

**Tests.** `TestListOfLeasesEndsWhileEveryBlockChangesThem`, `TestMachineKeepsTheLeasesOfRecentBlocks` and `TestOperationHistoryIsBoundedByItsWrites`.
