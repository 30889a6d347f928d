# A restarted member votes only where no earlier process can have voted

**Problem.** A member whose disk was restored, or whose last WAL batch was damaged, could sign a second vote and be convicted. The rollback check finds a lost
signature only if a peer that holds it answers, and an uncommitted signature may have one witness. `TestUndetectedRollbackCausesNoDoubleVote` showed it.
Such a member has the same inputs as one that was merely restarted, so whatever protects it must apply to every start.

## What can conflict

| Pair | After an undetected rollback | Answer |
|---|---|---|
| Two prepare votes, or proposals, for one height of a view | Possible | The fence |
| Two new views for one view | Possible | The fence |
| Two commit votes, or two checkpoints | Impossible: each needs two QCs for one slot | |
| A view change beside a commit vote above its lock, or beside another view change | Possible | Logged, but no conviction |

## The fence

The protocol already has a quorum store something durably before a member can vote, so no reservation is needed:

1. A prepare vote or new view in a view above 0 follows a quorum of view changes for that view.
2. Any signature in an epoch follows a quorum of commit votes for the seal before it.
3. A prepare vote is at most 32 heights above a block for which a quorum has signed commit votes. A base is too, since it has a prepare QC.
   A member's lock can later fall in height, but never below such a block, because every base extends it.

**Messages.** A recovery reply gains the sender's *position*: its signer's epoch and view, and the height of its lock or seal. An observer sends none, and is
asked again. So is every peer after a membership change. A heartbeat gains the sender's fence, a height, or 0. The member protocol becomes version 4.

**Rule.** Count the member itself, and take the positions that are lowest among its current peers.

- A view is *fresh* if a quorum was in an earlier one (1). An epoch is fresh if a quorum of the membership that sealed its predecessor had locks below that seal (2).
  The member signs there as before. Every epoch after a fresh epoch is fresh. The fence is computed at each start, and never stored.
- In any other view it signs no new view, and no prepare vote at or below its **fence**: 32 above the height that a quorum's locks do not exceed, or above the epoch's seal (3).
  It still signs commit votes and view changes, and serves clients.

**The first view of a council** follows no quorum. So in epoch 1 each founder stores the nonce of the first process of each peer that asks it, before it answers, and its
reply says whether this is that process. With a quorum of such replies a founder has no fence in epoch 1. That list is the only new WAL record. A WAL of an earlier release has none, and never says so.

**Safety.** The quorum that preceded an old vote and the quorum of replies share f + 1 members. At most f of those are faulty, the restored member included, so one correct peer is in both.
It stored its signature before the old vote, and answered this process's nonce afterwards. Its position is therefore at or above that view, seal or committed height.
A peer that has lost its disk is one of the f faults until it rejoins, and then reports a later epoch.

## Liveness

| Case | What happens |
|---|---|
| A follower restarts, or a site in a rolling restart | The others commit 33 blocks, and it votes again in the same view. A leader with too few requests fills them with empty blocks at its usual pace. There is no seal, view change or log entry. The member reports `syncing` until then, so a rolling restart waits for it. |
| The leader restarts before it is replaced | Its heartbeats show its fence, and its peers hand over at once, as for a leader that stops. |
| All members restart, or the restarted ones are needed for a quorum | A member asks for a handover once a quorum votes, some member has a fence, and the next block has waited for T. The next view is fresh for all. |
| Exactly 21 are up, and all are killed in a view change | The same, from the view that their WALs hold. |
| Byzantine members withhold votes while an honest member has a fence | The same. |
| A peer reports a false high position | It is not among the lowest once the honest peers have answered. Nothing else depends on it, so no view number can be inflated. If the quorum needs that peer, no view is fresh. After f + 1 handovers the views then change at the usual backoff, until an honest peer returns. |
| A Byzantine member claims a fence, or restarts repeatedly | Blocks are committed, so nobody asks for a handover. It gets 320 empty blocks, and then 2 a second. A leader that claims one is replaced at once, like one that says that it stops. |
| The epoch changes | A seal above the quorum's locks ends the fence. After a restart between the seal and the first vote, the new epoch has a fence like any view. |

**Cost.** A failover gains no message, round trip or fsync. A restarted member votes 33 blocks later, and a full restart takes one view change.

## View changes do not convict

No protocol can let a restored member report a lock that only a silent peer saw, and after a restart of more than f members, the restarted ones must sign view changes. So an honest member can sign
a view change below its own commit vote. Marking the view changes that follow a restart does not save the conviction: a member that hides a lock on purpose would set the mark.

So evidence that contains a view change proves that its member is faulty *or* lost part of its disk. It is still found, logged and listed, once for each key, and still names f + 1 members after a fork.
It no longer convicts, and `status`, `doctor`, `notify` and an alert report it as a rollback. A member that finds it logged in the epoch of those signatures rejoins. It must not do so for an
earlier epoch, or Byzantine members could hold a proof back and remove a correct member from a bare quorum. Verifiers see no rules version, so evidence that an earlier release logged is shown in the same way; its replay is unchanged.
From rules version 5 it does not use up the key's one conviction either. Two conflicting votes, new views or checkpoints convict as before.

A restored member can therefore still sign two view changes for one view. That is harmless, since it counts among the f faults in any case.

## What the review and the tests changed

Another model reviewed the design before it was built. It confirmed the intersection argument, and found the first two faults below.

| First design | Fault | Now |
|---|---|---|
| Ask for a handover whenever fewer than a quorum have no fence | Ten false fences and complaints, and one honest member with one lost link, replace a leader that commits. | Only in a stall. `TestFalseFencesReplaceNoLeaderAndGetFewEmptyBlocks` |
| No limit on those handovers | One false position in a bare quorum makes views change every few milliseconds. | They pause after f + 1 failed views. `TestFalsePositionInABareQuorumChangesViewsWithBackoff` |
| In a stall, count the members without a fence | Byzantine members say that they vote, and withhold. The ordinary timeout then took 660 ms in `rejoins-during-a-restart`. | Any fence counts in a stall, which took 240 ms. Every complaint in the simulator's attacks now claims a fence too. |
| Everything after a fresh view is fresh | A seal of an earlier view can already have begun the next epoch. | Only a seal above the quorum's locks ends the fence. Transcript `fence_seal` |
| Every prepare vote is within the window | A proposal was not. A new leader whose base was at the end of the window proposed one height above the fence. | A leader had the same limit while a proposal was its vote. `TestMemberVotesOnlyWithinTheVoteWindow` now covers every vote. |

`TestFenceCoversEveryEarlierVoteOfASmallModel` runs the real computation on every state of a model with 4 to 7 members, two epochs and two views, and on every subset of replies. It takes
the three rules above as given, and the simulator checks those. The model was written after the first version of the code, not before it. It must fail with a quorum or a fence that is one too small.

**A cost that remains.** If f members withhold their votes while an honest one restarts, the council now needs a view change, where it used to resume under the same leader. With the restarted
member's slow start in the timeouts, that took 1.0 s in `restart-beside-costly-timed-requests`, which is within the bound on a wait. The simulator therefore no longer scores the replacement of a leader if the honest members need the restarted one
for a quorum, and nothing was committed in that view since it has had a fence. A shorter timeout would let false fences replace the leader of slow machines, since ten fenced and ten silent members look like ten liars and ten slow ones.

## Measurements

These are simulated times, for 31 members on the national WAN at 50 requests a second. Each seed is deterministic, so the order of the runs does not matter.

| From the fault until | Before | With the fence |
|---|---|---|
| A certificate, after the leader is killed (40 seeds) | Mean 133 ms, 100 to 180 | Mean 132 ms, 100 to 150 |
| The first prepare vote of a restarted follower (5 seeds) | 30, 30, 50, 90 and 110 ms | 360, 380, 390, 390 and 1,050 ms |
| A certificate, after all members restart (5 seeds) | 250, 260, 280, 290 and 350 ms | 110, 190, 250, 380 and 390 ms |

**Tests that depend on the schedule.** The new messages change every simulated run. `TestSeededStabilitySearchFindsNothing` then found a load that replaces the leader of hosts that are 2.5 times slower, with no restart in it.
A first comparison gave 1 of 32 seeds before the fence and 3 with it. On 128 further seeds it was 12 before and 10 with it, so this is the open bug of overloaded hosts. The strategy that had shown that bug
no longer did within its 32 seeds. The found one replaces it as `overload-of-slow-hosts`, and the search passes over exactly that strategy.

## Options that were rejected

| Option | Why |
|---|---|
| A quorum stores a reservation before a member's first signature in a view | It adds a round trip and an fsync to each failover, and a seal to each restart. Beyond the fence it only prevents a second view change for one view, and it needs the mark above. |
| The same, reserved ahead in the background | The earlier process may then have left the current view, so the new one cannot sign commit votes there. Each restart needs a seal, or a jump over all reserved views, which Byzantine members can deny by claiming to vote. |
| Durable complaints as the reservation | One or two fsyncs in each failover, and one old complaint by a quorum has the effect of the row above. |
| Always rejoin | After a restart of more than f members no quorum can seal the epoch. |
| A flag in the WAL for a founder's first start | An image of the disk from before that start has the flag too. |

## What it replaces

The rule that a restarted leader waits for every member's reply is gone. Watermarks and rejoins stay: they stop a member whose rollback *is* seen from signing at all, which
makes more than f restored disks a halt instead of a fork.

Scripts that speak the member protocol need the ALPN name `bulwark-peer/4`, the version byte 4, and 8 more bytes in a heartbeat. The cases `limits/evidence_after_rotation`,
`limits/proof_lost_in_restart` and `limits/votes_minutes_apart_not_logged` fail in their set-up until `limits_peer.py` has the first two.
