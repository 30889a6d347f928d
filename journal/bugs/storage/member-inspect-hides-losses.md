# `member inspect` hid a damaged WAL and gaps, and refused a survivor without keys

A model that read the code noticed it. An operator could choose, as the source of a successor council, a survivor that had lost the certified blocks in its WAL.

**Cause.** The command dropped the signer's report of the loss, and loaded the directory as a running member does.

**Fix.** `member inspect` and `council successor` need no `keys/`, and report a missing or damaged WAL, missing entries and damaged segments. They do not scrub the log,
so they see damage only in the segments that rebuilding the state reads.

**Test.** `TestInspectReportsWhatASurvivorLacks`.
