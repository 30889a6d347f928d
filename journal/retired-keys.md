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

## Retired keys in the rollback check

**Problem.** The check accepted a signature of any key in the keyring. A Byzantine member withheld its recovery replies until
11 members had rotated their keys, and then showed each a watermark of its retired key. They became observers, and the other 20
could never commit a rejoin (`TestRetiredKeyProvesNoRollback`).

Ignoring the keys that the log has retired passes that test, and is not enough. A member that was down during the rotation
restarts with a log in which its old key is current. Ten such observers and one silent Byzantine member halt the council too
(`TestKeyRetiredWhileAMemberWasDownProvesNoRollback`).

| Option | Result |
|---|---|
| Bind a statement to the key of its epoch | Rejected: the lagging member's own epoch still has the retired key |
| Judge the replies only after catching up | Rejected: "caught up" needs f + 1 peers that report a later epoch, and only f honest ones may have answered |
| Require f + 1 peers to show a signature | Rejected: a real lost vote may have reached only one |
| Become an observer at once, store the key, and end the status when the log has retired every stored key | Chosen. It needs one new WAL record. |

The status ends only once the retiring seal is durable, and the member then passes the ordinary check. A member whose WAL was lost
stores no key, and always rejoins.

The price: a real rollback across a rotation is found only by a signature of the new key. An honest peer's signature of the old
key cannot be told from a forged one. A lost signature of the old key belongs to a sealed epoch, where it does no harm.

`State.Covers` also counted a rejoin of a later epoch as a lost signature, although rejoins are never stored. A peer could have
replayed one to a member whose status had just ended.

The other uses of a member's signature were read for the same fault. Votes, QCs, view changes, rejoins and readiness are verified
with the epoch's membership, a cosignature with its block's, and evidence and cited certificates with the current one. Evidence
against a retired key under rules version 1 convicts only that key.
