# A leader stalls the members, and each stall restarts every timer

**Found** by a model that tested the fifth release, with one Byzantine leader and one principal's key. It breaks P7.

**How it showed.** The leader sent [cuts that took 300 to 400 ms to build](forgeries-stall-the-builder.md), and named no manifest. No request was decided, and the view never changed.

**Cause.** `Pacemaker.Tick` took any gap of over 200 ms between two ticks for a pause of the process, and restarted every timer. So did any tick without a quorum's heartbeats, which the same stalls can cause at the peers.

**Fix.** Only a timer's first interruption restarts it. Later ones pause it, the first 200 ms of each gap count, and together they give the leader 2T more (`Watch.GetStart`). So a leader is late after five gaps, unless slow machines have raised T.
Subtracting every gap would have been simpler, but gaps that follow each other directly would then stop a timer for good, and a member needs time after a real pause to read what has arrived.
The timeouts of a leader's silence still restart at each, since a silent leader makes no cuts. The [rule for overdue inputs](../../overdue-inputs.md) covers the same attack independently.

In four runs of `test/overload`, with 4 to 17 gaps each, the longest wait that a member held against the leader was at every tick what it would have been before.

**Tests.** `TestRepeatedGapsDoNotRestartATimer`, `TestRepeatedGapsDoNotRestartTheCommitTimeout` and `TestRepeatedLossesOfTheQuorumDoNotRestartATimer` in `internal/pacemaker`.
