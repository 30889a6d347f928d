# A replayed cut made a new council's first leader an observer

**Found by** a model that tested [the conviction for two cuts](../../cuts-as-evidence.md) on real processes, in three runs of three.

**Symptom.** The first leader crashed after its first cut, before its WAL had entered epoch 1. A Byzantine member put that cut into its recovery reply, and the leader became an observer although its disk was intact. A council of four halted when that member went silent.

**Cause.** A cut is signed as a prepare vote of epoch 0, which `State.Covers` takes for a past epoch. A founder's signer is itself at epoch 0 until that write.

**Fix.** `Covers` accepts every cut, since no WAL stores one.

**Test.** `TestReplayedCutShowsNoRollback`.
