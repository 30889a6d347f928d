# Member transport

**Problem.** 31 processes exchange about 100,000 small frames a second with all-to-all votes, must start on two cores,
and must survive restarts, power losses and key rotations without the leader looking dead.

Only the chosen design was built. The alternatives below were rejected by reasoning, not by measurement.

## Who dials

| Option | Why not |
|---|---|
| One connection for each direction | Twice the handshakes (930), and every frame draws a bare TCP acknowledgment because no data flows back. |
| One connection, the lower ID dials | To reconnect within 100 ms, 21 live members must poll 10 dead ones: about 2,000 failed connects a second. A flood on one listener also cuts that member off from all lower IDs. |
| **One connection, either side dials** | Chosen. The restarted member dials at once, so the others can back off to 500 ms. |

The price is a rule for concurrent dials. "Keep the one that the lower ID dialed" fails after a power loss, when the
survivor holds a half-open connection that the rule prefers. So the hello carries a random process identifier, a new
identifier always wins, and within one process the lower ID chooses and numbers its choices.

## Key rotation

A reconnection at each rotation would drop frames in flight, and closed connections are what make members suspect the
leader. With 31 keys rotated in one block, it would also cut off any member that had not yet received the sealing QC.
Instead a member signs TLS keying material with its new key on the existing connection, and a retired key keeps its
connection for 3 s. The dialer names the key that it expects in the server name, so two members that disagree about the
membership can still connect.

## Cost of a frame

- Sending is a mutex, an append and a channel signal. One writer for each peer takes everything queued. Writing on the
  caller's goroutine would save that wake-up, but would put 30 system calls on the consensus goroutine. [Later](run-to-completion.md) that proved cheaper.
- `crypto/tls` writes each 16 KiB record with its own system call, so a layer under it joins the records of a batch.
- Half-open connections are found by counting ticks and an atomic flag. A read deadline would reset a timer for each
  frame, and would expire on every connection when a paused process resumes.
- A frame is one allocation, which the receiver owns. Slabs were rejected: one retained request would pin a whole slab.

`go test -bench RoundTrip ./internal/transport` keeps one 128-byte frame in flight, the worst case for batching: 67 µs
a round trip on an otherwise quiet AMD EPYC virtual machine, 69 to 85 µs on a busy one, and 4 allocations for the two frames.

## Wrong guesses

- The first test of a member that missed its own rotation was flaky. It started the member before the change, so the
  member sometimes connected with its old key, and that connection was rightly closed. The test was wrong; it now
  starts the member afterwards. It still failed, in 57 of 3,000 runs on overloaded cores, and this time the cause was in
  the product: a dial took the peer's key from the membership before it connected, so it could authenticate a key that was
  retired meanwhile. It now reads the key after connecting, and 3,000 runs pass.
- Being connected does not mean being able to catch up; see [catch-up](catch-up.md).

## Length prefixes

A member attaches a current proof to a redemption or revocation that cites another membership. The request and the proof each fit 16 bits, and
were written behind one 16-bit length in a Forward. One principal could so make every member that admitted its request panic. Refusing the
sum was rejected, because a genuine large approval would become unredeemable after a key rotation. The length now has 24 bits, in peer protocol 3.

Every other prefix was compared with the largest value that can reach it:

| Prefix | Largest value | Bounded by |
|---|---|---|
| An input in a Forward, 24 bits | 114,693 bytes | Two times `MaxEncodedRequestSize`, and 5 |
| An entry in a block, certificate, log frame or tile, 16 bits | 63,158 bytes | The limits of a request and a decision |
| A request or a proof in an entry, an input or a snapshot, 16 bits | 57,344 bytes | Parsing, and `WithProof` |
| Names, IDs, roles and a decision's lists, 8 bits | 255 bytes; 16 items | Validation of requests, annotations and members |
| Entries of a block; inputs, blocks or statements of a message, 16 bits | 8,192; 1,024 | The cost of a block, the vote window, the gossip burst |
| Uses of a quota; window marks; retired memberships, 16 bits | 1,000; about 40; one for each block of 5 minutes | The annotation; expiry |
| A transport frame, 4 MiB | A reply of 768 KiB and one block of 3 MiB | `maxReplyBytes`, `maxBlockBytes` |
| WAL records, change sets and the registry in a snapshot, 32 bits | 3 MiB; 7.5 MiB; what administrators approve | |

Two limits of readers were below what a writer can produce. A certificate file holds at most 4,096 membership changes, which remains.
Catch-up took a snapshot of at most 256 MiB, while the budgets for pending requests and fleets alone allow 320 MiB, so a member with an
empty disk could have waited for ever. A higher constant would let one peer fill that much memory. The limit now doubles once f + 1 peers have exceeded it.

`TestEveryAdmittedInputCanBeEncoded` takes requests at their limits from `Check` to every encoding. `FuzzPeerFrames` mutates a Byzantine
member's live frames in the simulator and signs them again, since `FuzzDecode` stops at the decoder.
