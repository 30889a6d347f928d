# The shape of the consensus core

**Problem.** The core has to run unchanged under a simulator, resume after any crash, and survive any message order.
The voting rules ([protocol.md](../docs/protocol.md#voting)) were chosen before any code was written. They did not say how the code is organised, and several details turned out to need a choice.

## Handlers record, one function votes

Options: (a) each message handler sends the votes that it enables, as most PBFT code does; (b) handlers only validate and
record, and `Advance` derives every vote from the recorded state. With (a), each "the block arrived after its QC", "the new
view arrived after the proposal" and "we restarted between the two" is its own path. With (b) they are all one path, and a
restart only has to put the WAL's contents back into the same structures. I took (b). Its price is a scan of at most 32 heights
per call. It also batches for free: everything that is queued is recorded first, so one fsync and one signature batch cover it.

## Departures from the first plan

| Planned | Built | Why |
|---|---|---|
| A proposal is a signed message of its own | The leader's prepare vote is the proposal's signature | One signature and one WAL record fewer per block, and a double proposal is an ordinary double vote, so evidence has one case fewer. |
| A complaint is a retransmitted message | It is a field of the heartbeat | Retransmission comes free. Complaints are echoed, never forwarded, so the TLS channel is all the authentication that they need. |
| Complaints stand | They are recomputed each tick and end with their cause | Otherwise 11 unrelated hiccups, days apart, add up to a view change. |
| A commit vote on any prepare QC; the lock is the highest | Commit votes have strictly increasing rank | The lock is then simply the last vote, and the signer needs no set of past votes to refuse a second vote for a slot. A QC that arrives after a higher one is skipped, and the higher commit finalizes it. |
| A watermark is (epoch, count) | It also holds the nonce of the process | See below. |
| Gossip at most one disagreeing vote per signer and slot | Also at most 4 a second per signer, after a burst of 32 | Ten Byzantine members that vote consistently for blocks nobody proposed cannot be convicted, yet at 100 blocks/s they would make 21 members each rebroadcast 2,000 votes a second to 30 peers. |

## Things that the first sketch got wrong

- **Voting to commit only on the highest prepare QC.** It looks like free batching. But under load one half of the council picks
  heights h and h + 2 and the other h + 1 and h + 3, and no height gets 21 votes until the pipeline is full. Members now vote on
  every QC in order. Only *verifying* commit quorums skips to the highest.
- **Comparing late recovery replies with the start-up state.** Once the member votes, a late reply can legitimately hold a newer
  watermark, and two Byzantine members can exploit that: one answers early and passes the new watermark to the other, which answers late and
  turns an honest member into an observer at every restart. The nonce in the watermark tells this run's from an earlier run's. Votes
  have no nonce, so they are compared with the signer's present state.
- **Trusting a signed header to identify its entries.** The header commits to the cumulative root, which can be checked only with the
  parent's Merkle frontier. So anyone can pair a good proposal signature with other entries. A root mismatch therefore evicts the
  block and blames the sender, while only a failure after the root matched marks the hash invalid. Only executed or stored blocks are served to peers.
- **Counting the base's commit as a working view.** A mute leader can send a new view and let the base be committed again. A view counts
  as working only when a block above the base is committed.
- **Sizing the timeout by the round trip to the leader.** The leader controls that number. Every timeout uses the quorum-th smallest
  delay instead, and includes the peers' own report of verification, execution and fsync time, so a busy or slow machine stretches it.

## Predicted headers

After a block with a time in the future, the next leader's first header is predictable: an empty block, 1 µs later. A Byzantine leader
sent its successor that header with other entries. Entries are checked only on execution, and `Propose` marked the held node as executed.
The successor wrote the wrong entries to its WAL, and stopped when the log refused them.

`Propose` now always makes a new node. That alone leaves the planted node at every other member, where it would displace a relay's
copy of the real block, keep a relay from passing that on, and give it an early arrival time. So a member also keeps no proposed block that names
another proposer or epoch, unless it is the view's base. It never voted for one. The first rule is still needed, because a fetched block
is unchecked too.

`AddFetched` marked a held ancestor as vouched for without clearing an earlier refusal, and `vouchForChain` then skipped it. Both now call one method.
