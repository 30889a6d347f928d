# `acknowledge` failed in scripts

**Found by** a model whose script for another bug no longer got through its set-up.

**Cause.** After the fifth release, `acknowledge` gained a question, and exited 2 without a terminal unless it had `--yes`. That broke the command line of the released manual.

**Fix.** The question is gone. The command still shows the use on standard error.

**Test.** The script `acknowledge` is the released one again, and runs without a terminal.
