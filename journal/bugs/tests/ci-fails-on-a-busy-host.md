# CI failed when the host withheld half of its CPU time

**Found by** a model that ran `.ci/run` on such a host. `TestPlantedBugs` exceeded its 20 minutes, 14 tests failed under the race detector, and the port tests failed when repeated.

| Cause | Fix |
|---|---|
| The simulator's checks, which take about an hour of CPU time, ran beside 32 packages of tests with deadlines, each of which sized itself for all cores. `nice` does not help, since the host withholds time from a core whatever runs on it. | Only the steps without deadlines run together. The others run in turn, with six cores for each package. No test's limit changed, and `go test -timeout` is 60 to 80 minutes. |
| A process keeps its reservations of ports until it exits, so 20 runs of the port tests used up the range. | Those tests release their reservations. They failed with `-count 20`, and now pass `-count 200`. |
| `TestReviewedRequestIsOnOnePageInChromium` clicked "Older" as soon as its search had ended. After a search that timed out, that button does nothing until the next refresh. | It waits for the first page. With one failed search injected, the old test fails and the new one passes. |
| `TestHistoryLinksOnlyReadableEntriesInChromium` was right: if the members were late, the page linked every step, also those that the reader may not open. | The page links a step only once the members have confirmed it, and the test is unchanged. A first fix made the test wait, which two reviews found less strict. |

**Not proved.** The failure of the first browser test left no log, and did not recur in 126 runs under the race detector, 96 of them with 16 at once on four cores. A click that is lost between a slow press and its release was the first guess, but a delay of 2.5 s there changed nothing.
The second test did fail with half of six cores taken.
