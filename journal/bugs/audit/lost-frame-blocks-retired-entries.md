# One damaged frame made a survivor's entries under retired keys unreadable

**Found by** a model that tested the storage (`storage/lost_frame_blocks_distant_search`).

**Symptom.** After a rotation, every search of a lone survivor with one flipped bit in `active` exited 4.

**Cause.** A chunk under retired keys needs a consistency proof, which came only from hash tiles. A tile of level 1 spans 65,536 entries, and every proof reads the last one. The member refuses it if one node was in the lost frame.

**Fix.** If no source serves the tiles, the reader takes the nodes from the frames that complete them, and proves the chunk against the seal that retired its keys. Nothing in those frames is trusted.

**Cost.** One bisection over frames for each node, and only after all tiles have failed. The case's searches took up to 3 s longer than without a rotation.

**What cannot be fixed.** If a subtree ends in the lost frame, its hash may be on no disk. Nothing then links the entries of its left sibling to a later seal, and they stay unreadable.

**Proofs.** `prove` and `check` had the same cause. After their timeout they now take the path from frames too, which needs the role `auditor`, and write a certificate under the tip.

**Tests.** `TestLostFrameBlocksNoDistantSearchUnderRetiredKeys` and `TestFramesWithoutTilesProveNoForgedEntry`.
