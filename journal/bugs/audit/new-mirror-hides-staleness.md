# In a log that was ahead, a new copy of a stale source passed as current

- **Found by** a model that tested the audit commands: `test/cases/tools/new_mirror_hides_staleness`.
- **Symptom.** For 30 s after the copy, a search omitted an approval of 40 s ago, with no warning.
- **Cause.** The [age of the files](following-mirror-hides-staleness.md), which is a lower bound, counted as the age of the source.
- **Fix.** If the last block of `--source` is ahead of the clock and its files are new, its age is unknown. The result has `"stale": true`, as for any unknown age, and the command warns that the source may be stale.
- **Rejected.** Giving the mirror the file time of its source, which `cp -r` loses.
- **Test.** `TestMirrorOfVersion1HasAnUnknownAge`. Its first form used to expect that new files are current, which is this bug. It now expects each of the two warnings. A second model read that change, and found it as strict.
- **Cost.** A current mirror of such a log gets the warning too, since its files are the same as those of a stale copy. The limit of `monitor --max-age` still uses the lower bound.
- **Remainder.** Once the clock has reached the last block, nothing in the files shows that the log was ahead, and the clock dates them.
- **Status.** The remainder is [fixed](../../source-age.md).
