# An update replaced a mirror's checkpoint with an older one

- **Found by** two models that tested the operator's tools: the cases `operations/survivor_lowers_mirror_checkpoint` and `tools/mirror_checkpoint_regresses`.
- **Symptom.** After an update from a killed member, the mirror had lost the last checkpoint, which a halted council cannot sign again. Its tile export then exited 1.
- **Cause.** A member stores its checkpoint up to 5 s late, and the mirror stored whichever its source had.
- **Fix.** It keeps its own if that verifies and is larger, or as large and later.
- **Test.** `TestMirrorKeepsItsLatestCheckpoint`.
- **Cost.** One more verification of a checkpoint in each update.
