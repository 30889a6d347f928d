# Start-up could not place the active segment after two faults

**Symptom.** With the first frame of `active` damaged and the previous segment missing, a member moved its tip back and served none of the intact frames.

**Cause.** `Open` inferred the segment's start from one of those two.

**Fix.** The store writes the start and the segment's number to `segment-start` when a segment gets its first frame, and at `Open` if the file is missing or damaged.
Where a segment starts is a fact about the log, so a stale file is useless but never wrong, and needs no ordering with the other writes.
Unlike the [provisional start](transient-read-error-truncates-log.md), this changes neither the repair nor the names of segments. If the file is lost too, `Open` behaves as before.

**The loss that stopped the first attempt.** An `active` of an earlier segment, with a damaged first frame, looks like a hole before the tail, and the repair overwrites it. `Open` now looks for intact frames that its index does not cover.

| What it finds | What it does |
|---|---|
| Rejected frames, and no usable one | It renames the file to `damaged`, which needs no space and no read. |
| Rejected frames beside usable ones | It copies them to a file that is named by their hash, so restarts before the repair take no more space. A copy of the whole file would fail at a bad sector. |
| No readable frame, while any segment is missing | It renames the file, which may be that segment. |

`TestActiveFileOfAnEarlierSegmentIsNeverLost` combines that file with five faults at 15 sizes of the log. With the stored start and without this rule, it reported 67 losses.

**Wrong guesses.** The released code was thought safe here, but it lost such a file too if the tail was missing. The third rule first applied only if the segment directly before the tail's was missing,
and the test then lost an unreadable file of an older one.

**Cost.** One more small file is written for each segment. While the log has a gap, an `active` that is wholly unreadable at a start is repaired from a peer, and no longer from itself.

**Changed tests.** `TestOpenKeepsCopyOfDamagedActiveSegment` also deletes `segment-start`. `TestEachUnusableActiveSegmentIsKeptWithoutReadingIt` now also requires the tip, and repairs the log where it appended it again.
`TestFlippedBitIsNeverServedAndIsRepaired` treats `segment-start` like `tail`, which only `Open` reads.
