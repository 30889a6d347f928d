# A snapshot of a large state froze the members

A model found it by filling the budgets for pending requests. With a snapshot of 124 to 350 MiB, members sent no heartbeat for 0.2 to 1.5 s in each period, and replaced correct leaders.

**Cause.** `Snapshot.Encode` built the whole encoding in a buffer that grew by copying. The runtime cannot preempt such a copy, and its allocation started a garbage collection that every other goroutine then had to assist.
That happened for the digest, for the file, and for a kept snapshot. The file also had a single fsync, and the scrub, the archiver and each peer's request read it into one slice.

**Fix.** `codec.Stream` passes the encoding to the hash or the file in parts of 64 KiB, and the file has an fsync for each 256 KiB. `logstore.SnapshotReader` verifies a file and then serves it from the disk.
A download joins its parts once, and the registry caches its encoding in batches. The bytes are unchanged. The digest and the file still encode the state once each, which costs no memory.
Only a restore holds a whole snapshot in memory.

**Test.** `TestSnapshotTasksHoldOnlyASmallPartOfTheState`. For a state of 3.9 MB, the digest allocated 22 MB and the file 26 MB. Each task now allocates under 1.5 MB, whatever the size.
With four members and a snapshot of 248 MiB every 20 s, the finder's script had no view change in eight periods, against three before, and a longest wait of 73 ms.

**The other periodic work.** In a rehearsal of the incident on 101 machines, no second of the minute with an ordinary snapshot had a p99 over 120 ms, against 106 for the whole minute.
But four members that shared four busy cores with their load collapsed for the 45 s in which they indexed their first sealed segment. That index takes about 17 s of CPU time, and all members spent it within 25 s.
The newest segment is now indexed at a quarter of that rate, which by calculation is 0.17 cores for 100 s. That run was not repeated. `TestOnlyTheNewestSegmentIsIndexedSlowly` covers the choice of the rate.
