# Jitter counted as a shortage of CPU

**Found by** a model that tested the core, with the case `test/cases/durability/link_jitter_prevents_handover`. It came with [another fix](rebroadcasts-sustain-an-overload.md), and was never released.

**Symptom.** With one of four members down, a leader whose link delay alternated between 20 and 120 ms kept its place for the whole 15 s, instead of 2.8 s.

**Cause.** A slow leader stayed while T exceeded its usual value. Peaks of the round trip raise T too, and with f members down every quorum includes the leader's link.

**Fix.** The rule uses only processing delays: more than f peers must report 20 ms beyond two of their WAL writes.

**Test.** `TestSlowLeaderHandsOverDespiteJitter`.
