# The age of a halted log, of a mirror, and a client's wrong clock

## A log that was ahead of the clocks

**Problem.** Once the clock reaches the last block of such a log, that block looks new. A [restarted member](bugs/audit/new-monitor-misses-halt.md) then reported a halt of a few seconds,
and a [stale mirror](bugs/audit/new-mirror-hides-staleness.md) passed as current. Nobody can measure the time for which a member was stopped, so the right answer is "unknown".

- A member that has seen no block of its view being committed sends `Bulwark-Log-Time: unknown`. A replay of its WAL or a catch-up does not count.
  If any member says so, the reader waits for a block, and the age is unknown if none comes. A liar can thereby cost one wait a minute, as before.
- `mirror.json` has `tail_committed_at`, the wall time at which the last block was new, and a mirror of a mirror inherits it. The block's own time remains a lower bound of the age,
  because the manifest is not authenticated. My first version lacked that bound, so an edited manifest could have made any old mirror current.
- A source without the value has an unknown age. For a member's own log, `monitor` waits for it to grow.

| Option | Why not |
|---|---|
| A second file beside the manifest | Earlier programs would ignore it, but a reader between the two writes would get a false warning. |
| Write the value only for a log that is ahead | A mirror of an earlier release, an archive and a member's log would still pass as current for 30 s. |

The manifest is now version 2, so that an earlier program names the version instead of reporting damage. Version 1 still opens, and the next update rewrites it.

**Changed tests.** An expected failure required the length of the halt. `TestLogTimeIsUnknownAfterARestartInAHalt` and `TestHaltBeforeARestartOfAllMembersHasAnUnknownAge` replace it.
The test of a mirror's age by its files became `TestMirrorThatIsAheadAgesFromItsLastNewBlock` and `TestMirrorOfVersion1HasAnUnknownAge`.

## A client's clock

The bulk audit commands failed with a clock that was 3 minutes off. Reading every use of the local clock found four more faults of that kind.

| Fault | Fix |
|---|---|
| Plain HTTP reads never corrected the clock. | The transport corrects it after a refused token, and repeats the read. |
| The offset was stored against the wall clock, so a correction of that clock made the next ID wrong. | The client detects a step of over 30 s against the monotonic clock, and compares again before it sends. Counting on from the monotonic clock alone would break after a suspension. |
| Only a recent header could correct it, and a halted council has none. | After 1 s, the client takes a time on which f + 1 members agree. |
| With a fast clock, a current log was stale, and `monitor` exited 4. | The reader then asks f + 1 members for their latest header. One member's unsigned time still cannot make a block newer. |
| `sign token` and `sign request` never compared the clock. | They do, for up to 3 s, and otherwise warn. |

The first fix turned a failure into a wrong answer, which a trial on real processes found. With a clock that was 30 minutes fast, `audit search --since 10m`
printed "No entry matches" and exited 0, because an age still counted from the local clock. The same happened with a right clock after a suspension of all members.
`--since`, `--until` and `--at` now count from the council's time (`TestAgeFlagsCountFromTheCouncilTime`). `--source` has only the local clock.

A lone survivor cannot correct the clock, because one member could then obtain a token for a future time.

**Tests.** `client/clock_test.go` and `TestFastClockMakesNoCurrentLogStale`. `TestSubmitSignsNoSecondRequestAfterFutureID` stepped the client's clock to get an ID in the future, which no longer works. It now suspends the council.
