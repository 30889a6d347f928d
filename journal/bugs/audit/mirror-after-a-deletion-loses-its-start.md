# A mirror that starts after the genesis lost what proves and replays its start

**Found by** a model that read the mirror's code. Tests confirmed two leads, and showed a third case.

| Symptom | Cause | Fix |
|---|---|---|
| After one failed read of its base snapshot, a full replay started a snapshot later for good, even once the file was intact again. | The manifest forgot the file, and only a source could supply it. The members had deleted theirs. | An update verifies the files before the first listed snapshot against the mirror's own log, and lists them again. Until then it warns. |
| The repair of a lost base failed with `no source has the state at the start of the retained log`. | It asked for the base of the members' start, which was earlier than the mirror's. A hold can now [cause that](../storage/held-entries-on-a-removed-machine.md). | It asks for the base of its own start. |
| A mirror of an archive copy that only a `.certificate` proves was written without an error, and every read called it damaged. | It stored the newest snapshot within the log, which proves no expiry. | It stores the certified snapshot and its certificate. |

**Tests.** `TestMirrorUsesItsBaseAgainOnceTheFileIsReadable`, `TestMirrorRepairsItsBaseFromMembersThatStartEarlier` and `TestCopyOfTheArchiveProvesItsStartWithACertificate`.
