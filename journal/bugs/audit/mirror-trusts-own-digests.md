# `audit mirror` passed a tampered mirror

**Found by** a model that tested the audit commands.

**Symptom.** With a segment overwritten and its digest replaced in `mirror.json`, the update reported a complete mirror.

**Cause.** A matching digest skipped the verification, although it lay on the same disk.

**Fix.** Every check recomputes each segment's hashes, QCs and index.

**Cost.** The check at the start of an update takes about as long as a replay of the mirror. `--follow` still spends a twentieth of its time on
checks. **Rejected.** A flag for the full check, since the default would stay wrong.

**Test.** `TestMirrorRepairsASegmentWhoseDigestWasReplaced`.
