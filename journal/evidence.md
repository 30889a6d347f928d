# Finding every equivocation

## Problem

A review by a model wrote three attacks that left no evidence in the log:

| Attack | Why it worked |
|---|---|
| 32 decoy votes, then a split vote | Gossip had a token bucket per signer, and a vote without a token was marked as gossiped and dropped. |
| Different view changes to two halves | Only votes and new views were gossiped. |
| A second vote 1.6 s later | Votes lived in the rounds of consensus, for 128 heights. |

Reading found more of the kind. A member gossiped a vote only if it disagreed with its *own* proposal or QC, so a leader and an accomplice
who each told two halves a consistent story were not caught unless an honest vote crossed. Cosignatures had a second detector with 16 rounds.

## What can be promised

A liar gives member B k statements, of which one conflicts with a statement at member A. A must send nothing, since it sees no fault.
So B must send all k, and the peer limit lets k be 18,000 a second. With bounded gossip some statements must be refused. The choice is which:
the detector refuses only from a sender that has 512 unsettled statements waiting, and never one that the member acts on.

## Options

| Option | Result |
|---|---|
| Larger windows and bursts | Moves each attack to a larger number. |
| Gossip what disagrees with the local proposal or QC | Two members can each hold a statement that agrees with their own view of the round. Only the committed log is common to all. |
| Drop a flooding peer's votes from consensus too, so that refused means harmless | A member that lags could then drop honest votes. Not needed: a vote has an effect only inside a QC, and those are always accepted. |
| Verify gossip on arrival | Simplest, but ten liars would cost each member about 2,700 verifications a second (estimated). A signature is now verified when it meets a different one. |
| Gossip received gossip again | 21 members' gossip does not fit in one member's limit. Only a signer's own statements in a gossip message count as first-hand. |
| **Keep everything, gossip what does not settle, queue instead of drop** | Chosen. One rule for all five kinds of statement. |

A view change is an interval of ranks that it hides, and a commit vote is a point. Commit votes are in a B-tree by signer and rank. Each view
change is searched on arrival, and again by a sweep with a fixed budget, which finds later votes without a scan for each vote.

A forged vote in an honest member's name must not cost that member anything, or ten liars could use up its limiter. So whoever stores a
signature pays for its later verification.

## Numbers

`BenchmarkBlock`, 62 votes and two QCs at a relay on a shared AMD EPYC machine: 46 µs and 16.5 KB allocated a block, against about 5 ms of CPU a block for
a member. By arithmetic a relay retains about 70 MB at 100 blocks a second, nearly all of it without pointers. Under ten liars a member sends 128
statements a second, 14 KB/s to each peer, and retains at most 460,000 of gossip.

## Known limits

- Liars can store forged commit votes in the range that a view change hides. The sweep removes 640 a second, so a large stock of them delays that one kind
  of proof, possibly past the retention. Each costs its source a quarter of a second of its limiter.
- After many failed views in a row, the votes of abandoned blocks share the gossip with the liars' backlogs, and the 40 s grow by 1 s for each 128 of them.
