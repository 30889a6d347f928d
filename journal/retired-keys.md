# Retired keys in catch-up

**Problem.** Catch-up trusted a retired membership up to the height of its seal. With a quorum of leaked keys, one current member
could give a peer with a current `council.json` a forged snapshot, a forged history, or a seal with another proposer and so
another leader order. The height in a header is the forger's choice, so the bound protected nothing.

A tip, a seal and a snapshot digest now need the latest membership, or must be the header of a known membership change. Old
blocks have only retired QCs, and need something else.

| Option | Result |
|---|---|
| A Merkle consistency proof to the change's root | Rejected: it covers entries, not headers. A fork of empty blocks passes. |
| Buffer the blocks until the change arrives | Rejected: up to 3.1 million entries in memory, or the whole log if no peer has a snapshot |
| Skip to the change and backfill, as a snapshot start does | Rejected: it discards the member's own last segment, and cannot work within one segment |
| A request for headers alone | Rejected: at three entries a block, headers are nearly half of the bytes, and the store derives them from the entries |
| Read the frames backwards from the change, keep one hash a frame, then download forwards | Chosen |

The cost is a second download of the retired part, from one peer at a time, and 40 bytes for about 1,000 entries. I did not time
it. A member that missed no change pays nothing, and a snapshot start walks back only to the start of its segment. That bound comes
from authenticated headers: a peer's claim about the segment's start could have forced a walk over the whole log.

The forward pass checks the hashes again, because a peer can answer the first pass honestly.

A tip under a retired membership is ignored and not counted as a failure, since an honest peer may be behind. I considered
making the known change the target when no peer proves more. Catch-up would then wait for ever for a block that is only in the
member's own WAL ([crash recovery](crash-recovery.md)).
