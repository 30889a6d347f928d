# A truncated segment counted as whole until the scrub reached it

**Symptom.** Three of four members started with half a sealed segment. `status` counted four whole logs, and the member with the last intact copy could be replaced. The scrub needs up to 14 days.

**Cause.** `Open` took the directory listing as the catalog, and read no sealed file.

**Fix.** Each file's footer must match its name, and its index must start where its last frame ends. `Open` checks the newest 64 segments. A member checks the others in the background, eight at a time,
and reports their entries as missing until it has finished. `member inspect` checks them all.

`BenchmarkSevenYearsOfSegments` has 63,000 small files. These are three runs on four cores of a shared, busy Xeon virtual machine:

| Step | Seconds |
|---|---|
| `Open` | 0.16 to 0.17 |
| `Open` with the files' pages dropped from the cache | 0.16 to 0.23 |
| `Open` and the check of all files | 0.41 to 0.44 |
| The same with the pages dropped | 1.17 to 1.26 |

The inodes stay cached in that benchmark, and a small file needs one read from the disk where a real one needs two.

**Why not everything in `Open`.** It would take seven times as long here. At three random reads of 10 ms for each file, a rotating disk would need an estimated half hour, in which the member could not vote.
`Open` also does its I/O on the caller's goroutine, for the simulator.

**Tests.** `TestOpenFindsASegmentFileOfTheWrongSize` and `TestOldSegmentsCountAsUnavailableUntilTheirFilesAreChecked`.
