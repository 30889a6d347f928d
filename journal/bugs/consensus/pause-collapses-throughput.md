# One pause during a verification left the council under 200 requests/s

A model that tested the core paused two of four members for 40 s while they verified a block. Afterwards every block held two requests, until a restart.

**Cause.** The pause entered the average time to verify one unit, without a cap. The leader sizes blocks by that average, and only blocks of at least eight
entries are measured, so the wrong value prevented every sample that could have corrected it. It never expired.

**Fix.** A sample counts as at most four times the present value, or four times `state.UnitDuration` if that is more. A fixed cap would have hidden machines that
really are slow. After 2 s without a sample, a value above `state.UnitDuration` and its weight are halved twice a second, down to that duration.

**Cost.** A machine that needs over 400 µs for a unit takes a few more blocks to report that, and has to measure it again after an idle period.

**Tests.** `TestPauseDuringAVerificationKeepsTheThroughput` in `internal/sim`.
