# `status` advised a successor for a council that could resume

**Found by** a model that tested the runbooks.

**Symptom.** More than f members started without their data directories or current keys, and the only advice was to start a successor council.

**Cause.** A member cannot tell an unmounted disk from a lost one.

**Fix.** The note and the runbook first ask for each member's own directory and keys. The runbooks also name `archive.json`, the copy of `keys/` after a rotation, and the restarts after a successor.

**Test.** None for the text. Two of four members with swapped `data/` showed it, and voted once the directories were swapped back.
