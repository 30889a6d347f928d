# Prior work: view changes, checkpoints and certificates

What was read before building, what the protocol takes from each system and where it departs. Each section names what
was opened. For PBFT, Jolteon, Simplex and Prime that was an excerpt of a summary or project page, not the paper, so
nothing below depends on a detail of their proofs.

## PBFT

Opened: excerpts of the notes at <https://jzhao.xyz/thoughts/PBFT> and <https://scrapbox.io/layerx/PBFT>.

- **Taken.** A stable leader and two voting rounds. The first round makes a proposal unique within a view; the second
  makes sure that the next leader hears of it. A new view carries a quorum of view changes.
- **Departure.** PBFT orders each sequence number independently, and its new view proposes every prepared slot again.
  Our blocks form a hash chain, so a QC covers all ancestors and a view change carries one lock.
- **Departure.** PBFT avoids signatures in the normal case. We sign every vote, because the client's certificate and
  the evidence against a Byzantine member must convince a third party.

## Tendermint and CometBFT

Opened: `spec/consensus/consensus.md` and `spec/consensus/evidence.md` in `cometbft/cometbft`.

- **Taken.** Votes bind the chain's identity, so evidence cannot be moved between councils. Two votes for one slot
  are evidence, which is gossiped, committed once and given priority over ordinary load.
- **Taken.** The specification's accountability proof needs more than double votes: a fork across rounds involves
  validators that ignored their lock. That is why a commit vote followed by a view change that reports a lower QC is
  evidence here.
- **Departure.** The proposer rotates every round and one height finishes before the next starts. With 10 of 31
  members dead, a third of the turns would time out. We keep the leader and pipeline heights.
- **Departure.** Its evidence expires with the unbonding period, and is unique by hash, so one offence can be encoded
  in several ways. Ours never expires and is unique by member key.
- **Departure.** Its timeouts grow with every round. Ours grow only after f + 1 failed views.

## Jolteon

Opened: an excerpt of the reading notes at
<https://adithyabhatkajake.github.io/notes/literature-notes/gelashviliJolteonDittoNetworkAdaptive2021.html>.

- **Taken.** View synchronization is quadratic anyway, so a linear view change gains nothing. Sending the 2f + 1
  highest QCs with the new view proves that no higher lock exists, and two rounds suffice in place of three.
- **Departure.** In the chained form a block commits through the QC of its successor. We send explicit commit votes:
  a lone request does not wait for another block, and a certificate needs one header and one QC.

## Simplex

Opened: the overview at <https://ton-blockchain.github.io/simplex-docs>.

- **Taken.** Safety follows from a few constraints on what one validator signs, plus quorum intersection. We put those
  constraints in one component, the signer, where they can be read and tested alone.
- **Departure.** A validator that votes to skip a slot may never finalize it. Our complaint does not stop its sender
  from voting, so a member with a bad link still counts toward the quorum. Only the view change is binding.
- **Departure.** Validators take turns, with the same cost under dead members as in Tendermint.

## Prime

Opened: <http://www.dsn.jhu.edu/byzrep/prime.html> and the abstract of "Prime: Byzantine Replication Under Attack".

- **Taken.** Liveness is too weak a goal: a leader can stay just inside a fixed timeout for ever. A leader must meet a
  bound derived from the delays between correct members, which faulty members cannot raise.
- **Departure.** We apply that bound to the oldest pending request, and broadcast a request only after the leader has
  missed it, so the normal case has no extra round.

## CCF receipts

Opened: `doc/use_apps/verify_tx.rst` in `microsoft/CCF`.

- **Taken.** A receipt is a leaf, a Merkle path and a signed root, verified offline from one pinned identity, with a
  chain of endorsements across changes of identity. Our transitions are that chain.
- **Taken.** CCF signs roots before they commit, so it needs a secret nonce to keep a tentative transaction from
  having a valid receipt. Our equivalent hazard is the prepare QC. Commit votes have their own domain, and a verifier
  accepts no other kind.
- **Departure.** One node signs a CCF receipt. We need a quorum, because no single machine is trusted.

## C2SP transparency log specifications

Opened in full: `signed-note.md`, `tlog-checkpoint.md`, `tlog-cosignature.md`, `tlog-tiles.md` and `tlog-proof.md` in
`C2SP/C2SP` at 5ba5ee8.

- **Taken.** All five formats unchanged, so that other people's verifiers work on our log.
- **Departure.** There is no log signature, only cosignatures. `tlog-tiles` requires one only of public logs, and a
  shared key would let one Byzantine member sign for the log. A verifier therefore checks the origin explicitly.
- **Departure.** The specification recommends ML-DSA-44 for new deployments. We use the Ed25519 type, with the keys
  that sign votes: post-quantum checkpoints over Ed25519 certificates would protect little.
- **Departure.** The timestamp is the block time, not the time of signing. See [checkpoints.md](checkpoints.md).
- **Departure.** Entry bundles need authentication, so they are marked private for caches.

Hazards found in the text, all handled:

1. The Ed25519 cosigned message commits to the origin but not to the key name. The origin contains the council ID;
   otherwise a successor council that reused a name and a key would produce evidence against honest members.
2. A checkpoint names no membership, so a quorum of retired keys can cosign any size. The verifier counts only the
   keys of the latest membership.
3. One bad line from a known key invalidates a whole note, so a member verifies a line before it serves it.
4. Entry bundles have 16-bit lengths, which caps an entry at 65,535 bytes.
