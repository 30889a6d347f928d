# A rota was computed from one state, and recorded as replacing another

**Found by** models that tested the release.

**How it showed.** An import restored a grant that had been removed while it ran. The retry of an accepted `import --end-other-grants` conflicted with itself. `--suspend-missing` suspended someone whose grant of the role had ended.

**Cause.** The command merged the rota into one read of the grants, and took the replaced value from a second. A retry merged it into grants that the first attempt had already changed. Leavers were selected without a time.

**Fix.** A change that is computed from a read carries that read as its `Previous`, and the command fails if the second read differs. `set-period` and `put-principal --keep-grants` do the same.
A retry computes the rota and the leavers from the state in which the proposal was logged, and drops old grants by the time of its ID.

**Remainder, [since fixed](key-period-loses-concurrent-update.md).** A change of a key's period has no `Previous` in the log's format, so the bound that a command copies can undo a change that was accepted between its read and its proposal. The diff shows both bounds.

**Test.** `TestChangeBetweenTwoReadsOfACommandIsNotUndone` and the script `import_rota`.
