# `join` accepted shards that ended before their `--to`

A model that tested the release found it. Shards of a stale mirror were joined "without a gap", with no warning.

**Cause.** Neither `replay` nor `join` compared the end with the range, and `join` printed the staleness only in JSON.

**Fix.** A shard and `join` exit 4 if the source ends before `--to`, and `join` warns of a stale source. A whole replay only warns, since a cursor may follow a growing log up to a fixed `--to`.

**Test.** `TestReplayReportsASourceThatEndsBeforeItsRange`.
