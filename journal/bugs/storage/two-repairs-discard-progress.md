# Two repairs discarded each other's progress

A model that tested operations damaged 20 frames of each of two evicted segments in two archives, and no frame in both. After 180 s no member had repaired either segment.
One such segment took under a minute. The case is `operations/two_repairs_discard_progress`.

**Cause.** The store keeps one interrupted restoration. `repairNewestGap` went to the next gap after two attempts for each member, even if they had advanced,
and the next gap discarded their frames. Two missing segments behind connections that break had the same fault.

**Fix.** `restoreWhileAdvancing` repeats the pass over the sources while it raises the height at which the restoration resumes.

A faulty peer could hold a member at a segment that nobody else has, with one frame in each pass. So the other gaps get their turn when a new one appears, and after 16 passes.
That limit doubles for a gap each time it is reached, so an honest restoration of any length ends.

| Other option, not built | Why not |
|---|---|
| One interrupted restoration for each gap | A temporary file of up to a segment, and its index in memory, for every gap |
| Ask the archive again within an attempt | It helps only evicted segments |

**Cost.** A segment that cannot be completed takes one more pass before the next gap's turn. A pass without progress, or a new gap, still lets another gap discard the frames.

**Test.** `TestTwoRepairsKeepTheirProgress`. No test reaches the pass limit.
