# A boolean flag before a command's name hid the command

- **Found by** a model that fixed other commands.
- **Symptom.** `bulwark audit --json --council X --key Y export` exited 2 with `unknown command "export"; did you mean "export"?`. `bulwark --json version` exited 2 as well.
- **Cause.** While cobra searches for the command, it assumes that each flag that the parent lacks takes a value. So `--json` consumed `--council`, and the search ended at `X`.
- **Fix.** If the search ends at a parent, the arguments are matched against each command with its own flags, and its names are moved to the front. If an unknown flag hides a command, the error says so.
- **Test.** `TestScripts/leading_flags`.
- **Cost.** None. A command line that already found its command is unchanged.
