# Start-up discarded the intact frames after damage or a read error in the active segment

A model that tested durability made each member's first read of `log/active` fail with EIO. Every log was cut to its genesis, and the council never decided again.
The same loss after real damage was on the list of things not done in [log-store.md](../../log-store.md).

**Cause.** `Open` could only index a prefix of the active segment, so it truncated the file at the first frame that it could not read, and overwrote the tail.
It also overwrote a tail that it could not read.

**Fix.** One rule, stated at `disk.IsUnreadable`, now holds for the log and the WAL: a member starts without unreadable data, and overwrites it only with a replacement.

- `Open` searches for the frames after the damage and keeps the tip. What lies between is a hole in the index, and the segment counts as damaged. The existing repair fills it frame by frame,
  from the file itself if that is readable again. So members with different damage repair each other, and no copy needs disk space.
- A request can contain the bytes of a frame, which that search would find. A run of frames after a hole therefore needs a valid QC, or must lead to the tail.
- An unreadable tail is renamed, and every start reads it again. A member that still lacks its blocks exits when it becomes readable, as it does for the WAL.

| Other option | Why not |
|---|---|
| Retry the read, or scan a copy | It helps only if the error ends within the start |
| Exit on any read error | One bad sector then keeps a member down, which was an earlier bug |
| Truncate, and append from the copy after catch-up | A second source of blocks, twice the disk space, and `member inspect` would still show an early header |

**Costs.**

- A member whose state needs a damaged frame waits for a peer that has it. It used to start at the earlier tip. `council successor` refuses such a survivor, as it does one with a damaged sealed segment.
- Lookups by ID in the segment are refused until the repair.
- A segment that is sealed before its repair gets an index whose buckets are out of range, which every release reads as damage.
- If the tail is unusable and the end of `active` is unreadable too, the member exits and changes nothing.

**The remainder, since fixed by [a stored start](active-start-unknown.md).** If the first frame of the active segment and the whole previous segment were both lost, the segment's start was unknown. `Open` then moved the tip back and kept copies.
The first attempt at a fix, below, passed the tests of the log store, the ledger, catch-up and the audits.
It also repaired real members, but is not merged, because a model that tested the storage made it lose data. With an `active` from an earlier segment than the `tail` and a damaged first frame,
it rejected every intact frame and replaced the file without a `damaged` copy, in 2 of 2 runs.

**A provisional start.**

- `Open` starts the segment one block before its first intact frame. That hole has one height and no entry, and the other lost blocks count as part of the missing gap before it.
- The repair of a segment after a missing gap takes the real start from the file if that is readable again, and otherwise from the source's `FindSegment`. A wrong answer fails the verification of the frames.
- `putSealed`, `repairSegment` and `installActive` match segments by their end. The first attempt missed `installActive`, and the repair never returned.
- A segment that is sealed before its repair changes its name in it. `Open` deletes the old file if a crash has left both.
- The first intact frame must be in the tail's segment. Without that rule, a frame of the missing segment within a request was taken for it, since its QC is valid.
- `TestOpenKeepsCopyOfDamagedActiveSegment` and `TestEachUnusableActiveSegmentIsKeptWithoutReadingIt` require the earlier behaviour, so the fix replaces them.

**Changed tests.** `TestOpenKeepsCopyOfDamagedActiveSegment` required the truncation, and now makes the same assertions about that remainder. The simulator's start-up had no repair,
and now restores the active segment from a reachable peer, or waits for one.

**Tests.** `TestTransientReadErrorAtOpenLosesNoBlock`, `TestStoresWithDamagedActiveSegmentsRepairEachOther` and the others in `open_damage_test.go`.
