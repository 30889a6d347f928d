# One rule for overdue inputs

## The problem

A model that tested the fifth release found four ways in which one Byzantine leader stopped or censored the council without end: [invented manifests](bugs/consensus/leader-invents-manifests.md), in two forms,
[a block that loses](bugs/consensus/input-of-losing-block-never-batched.md), and [stalls that restart the timers](bugs/consensus/stalls-restart-every-timer.md).
Every timer started from something that the leader had a part in: a manifest's QC, a request that was not marked as built, or a run of ticks without a gap. Each fault has its own fix. This rule is for the next one.
[protocol.md](../docs/protocol.md#overdue-inputs) describes it, and package `deadline` has its invariants.

## The first design, and what was wrong with it

The first design was PBFT's. An origin sends its oldest input to every member after a few T. Each member that finds it valid forwards it, starts a timer, and complains when that ends. It was changed in these points:

| First design | What is wrong | Now |
|---|---|---|
| A timer on the commit, of a few T | Eight cuts are ahead of the input, and load decides how long they take. In `test/overload` the p99 from a cut to its commit is 2.8 to 4.0 s. With slow votes T even stays at 250 ms, and such a timer replaced a correct leader in `TestSlowVotesMissNoDeadline`, while Byzantine members still got ten costly turns a second. | The timer first waits for a fixed number of blocks, and for a limited time on each. |
| One input for each origin bounds the leader's work | A Byzantine origin can offer each member another input, so ten cause 210 timers. | Each *member* times one input at a time, so the leader owes at most n. Members need not time the same one: under a censor, each ends up at some input that is never committed. |
| A member complains when its timer ends | With the echo at f + 1, ten liars and one honest member with a lost forward, a slow machine or a bad link replace the leader. `TestMissedDeadlinesOfAMinorityReplaceNoLeader` shows it. | A heartbeat reports a missed deadline, and only a quorum of reports causes a complaint. After 40T a member complains by itself. |
| The input goes ahead of any backlog | 31 inputs of up to 512 units do not fit in a block. One in each block would let a leader, or ten members, add 512 units to every block. | One input in each cut. One of over 16 units goes only at every eighth height, in place of that height's draw. |
| The input goes inline | A request with its proof has up to 299 units of size, and a cut takes 192. A forgery in an inline group also penalizes its origin, which an input that depends on the state must not. | A field of its own in the cut, for which nobody is penalized. |
| A member finds the input valid | By which clock, and for how long? An ID at the edge of its window, or an altered QC of an approval that expires, is valid at one member and not at the next. | Validity is that of the committed state at the last block's time. It is checked again every 500 ms, and after the deadline. |
| A new view ends the timer | A seal starts a view under the same leader, and ten members can cause 50 in a row. | Only a view change restarts it. |
| Subtract pauses, but not the time spent on the leader's messages | A member cannot tell the two apart: a process that lacks a CPU stalls in the middle of a block. A thread's CPU clock would not be deterministic. | A gap counts for at most one T, whatever its cause. A leader's stalls then slow the timer, but cannot stop it. |

All of these came from reasoning, before the first line of code. The tests were written afterwards, and for the first, third and seventh row one fails with that part of the rule disabled.

Other options that were considered, and not built:

- **Judge by the blocks' times.** A committed block that is dated well after the forward, and lacks the input, shows a late leader with no timer at all. But a block's time may be 3 s off either way, and stands still while the log is ahead of the clocks.
- **Have the leader verify forwards.** A leader's committed state can lag behind its cuts, so it would drop inputs that its followers have found valid.
- **Pace the forwards by their cost.** The leader does not know a cost without verifying, and a Byzantine leader would not pace itself. The limit had to be in the block's rules.

## What failed

- The first build panicked in the first block that had only an overdue input, because the executor sized its tables by the other inputs.
- The member's check first called `ParseInput` and `Machine.Check`. A block leaves out a use with a padded proof, which passes both, so one offer would have replaced every leader until it expired. The check now shares `ParseCandidates` and `findOverdue` with the block, and `TestCheckOverdueAgreesWithTheBlock` compares the two.
- A member first forwarded the bytes of the offer. A cheap use with a proof that it does not need exceeded the size that a leader takes for a cheap input, and replaced four correct leaders in one run of `TestHostileOffersReplaceNoCorrectLeaderAndDelayNoRequest`. It now forwards the input as a block would order it.

- A model that reviewed the rule pointed out that ten abstaining members make the quorum of reports need every honest one. A leader that kept one behind, or in a bulk catch-up, which dropped the timer, would have stayed for minutes or for good.
  The timer now outlasts a catch-up, and the quorum is needed only for the first 40T (`TestLeaderThatKeepsOneMemberFromReportingIsReplaced`). A member that cannot reach the leader for that long can then be used against it, as it can after T with a manifest's QC.
- The same review found that one member's ten costly forwards a second made an idle leader cut 80 times a second. A costly one now costs its sender five times as much.
- The simulator's censors did not know the new messages, and so ordered overdue inputs. They now drop them. The rule also replaces ten censoring leaders within 10 s under a planted backoff, so that disabled rule now disables the offers too.

The second and the third had one cause: a difference between what a member demands and what a correct leader's block does. Any new condition on a block's inputs must also be in `Machine.CheckOverdue`.

## The rule alone, on real processes

These runs had the rule on top of cff58809, which has no other fix for these attacks, and the earlier handling of gaps. The faulty leaders are built from the product's packages.

| Attack | Members | The leader takes overdue inputs | It drops them too |
|---|---|---|---|
| Lanes full of invented manifests | 4 | 3 of 3 requests approved, in the same view | 3 of 3, after one view change |
| One cut with the highest sequence | 4 | 3 of 3, in the same view | 3 of 3, after one view change |
| A block that loses | 4 | 86 of 86, the censored ones after 1.0 to 1.2 s | 27 of 27, the censored ones after about 2.4 s |
| Stalls, on two cores | 7 | This leader makes its own cuts. | 3 of 3 in each of two runs, after one view change. cff58809 failed both of its runs. |

On four cores the stalls were too short, and the timer of the manifest replaced that leader.

## In the simulator

The tests drop an origin's forwards and manifests in the network, so they depend on no particular fault. The waits are from the admission to the commit.

| Case | Wait |
|---|---|
| A correct leader, 4 members | 1.02 s, and 1.03 s for a costly input |
| A leader that ignores the input, 7 members on the national WAN: idle, busy, with slow blocks, with seals, or beside other offers | 2.4 to 3.5 s |
| The same, idle, with 31 members of which 10 are Byzantine | 2.6 s |
| Every member runs for 60 ms in each 360 | 5.7 s |

Ten of 31 members then offered each honest member other requests of 15 KB, of 30 KB or with a costly set, four times a second, beside 2,000 honest requests a second (`TestProgressBesideHostileOffers`).
In 6 s they got 569 of the first kind ordered, and 71 of each other. The honest p99 was 71 to 73 ms, and the leader stayed.

## The margin in an overload

`test/overload` has ten members on two cores. A build that recorded the timers ran it four times. The members timed an input in 1,046 to 2,069 ticks of each run, and no timer counted any time against the leader, of the 4T that it allows.
The longest wait for one block was 1.0 s, against 10 s.

## The cost

An input that is committed within a second causes no message and no job. A heartbeat has one more byte, and a cut three. A member looks at its oldest input ten times a second.
In three alternating runs of 7 members at 1,000 requests a second on a shared machine, the median was 37 to 44 ms without the rule and 36 to 37 ms with it, on 1.6 and 1.3 to 1.6 cores.
The selection of a block's inputs is no part of the log's rules, so the rule needs no rules version, and every block with an overdue input is valid by the rules in force.

## What it does not do

- It guarantees progress, and not throughput. A leader that has found another fault in the fast path, and serves only the overdue inputs, stays. Each origin then gets one input a second.
  Complaining about the wait itself would let principals with a backlog at every member replace a correct leader.
- Its worst case is long. A leader that also evades the commit timeout can spend over 10 s on each of 48 blocks, or of 260 for a costly input. Ten accomplices can put their own offers ahead of an honest one.
