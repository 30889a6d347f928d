# A leader that was restored from a recent backup proposed twice and was convicted

**Status.** Fixed by the [restart fence](../../restart-fence.md), which replaced the rule below. The argument under "What remains" is wrong for votes: it assumes that a restarted member must vote in the view in which it stopped.

**Found by** a model that tested the documented limits.

**Symptom.** One peer alone saw the leader's last proposal. The leader restarted from an older disk while cut off from that peer, and signed another block for the height.

**Cause.** The rollback check passes with a quorum, and an uncommitted signature may be held only outside it. A second proposal always differs from the first, by its time.

**Fix, in part.** In the view in which its WAL ends, a restarted leader proposes only once every member has answered. Otherwise its peers replace it as any silent leader.

**Cost.** If the leader restarts without being replaced while another member is down, as after a power loss, the first decision waits for a view change.

**What remains.** A rolled-back member can still sign twice: a vote under an equivocating leader, a view change that omits a lost lock, or a proposal
if the only witness lies or the disk lost a whole view. A block-level restore with a silent witness gives the member the same inputs as a plain restart beside one
faulty peer, in which it must vote. So only trusted hardware can close this.

Comparing the WAL's inode or birth time would expose restores of files. It was not built: it also flags every moved directory, so moving more than f would halt a sound council.

**Tests.** `TestTranscripts/restarted_leader` and `TestUndetectedRollbackCausesNoDoubleVote`.
