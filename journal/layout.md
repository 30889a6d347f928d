# Packages and their import rules

**Problem.** The first release had 52 packages under `internal/`, several of under 100 lines. `wire` imported the state machine, `audit` held both
a member's handlers and the auditor's tools, `statesync` owned all committed state, and a member linked the public client. The import test covered
only the public packages, and what `cmd/bulwark` links. [architecture.md](../docs/architecture.md#packages) has the result.

## Forwarded inputs without the state machine

A connection's reader must parse the inputs of a `Forward`, because parsing on the consensus goroutine would let a peer delay votes.

| Option | Verdict |
|---|---|
| `Forward` holds bytes, and the pool parses them | The parsing moves to the consensus goroutine, or a second message type carries the parsed inputs. |
| `Forward` holds an interface | Every user needs a type assertion, which can fail at run time. |
| `Forward` is generic, and `Decode` takes the parser | Chosen. The frames and the work are unchanged. Its type name now has a type argument, which broke code that named messages by reflection; `wire.GetName` removes it. |

## Discovery without the client

A stalled member asked for membership changes through `client.UpdateCouncil`, and so linked the client's routing, hedging and sessions for one call.
It now calls `GetCouncil` on f + 1 members at a time. It pins no TLS key: the client also fell back to an unpinned connection, and transitions prove themselves.

## Limiters and caches that stay hand-written

The replica's byte budgets use `x/time/rate` with explicit times, and the caches of read sessions and attribute records use `golang-lru`. These do not:

| Code | Why |
|---|---|
| The client's hedge budget, and a connection's credit at the API port | Calls earn or refund tokens, and `rate.Limiter` cannot add any. |
| The limit on rejoins | It is replicated state, in integers, and part of a snapshot. |
| The lab's flood | One round can exceed any fixed burst, and must be sent whole. |
| The decisions of a Parquet export | The key is a byte slice. A map finds it without a copy, and an LRU cache would allocate a string for each row. |

## Planted bugs that random seeds stopped catching

After the timeouts were rewritten, the 240 seeds passed with two bugs planted. Without retransmission the council still met the simulator's bound
of 30 s, presumably by view changes, and no seed produced two valid new views that a member would accept. Each bug now names a scenario test that must fail.

## Experiments

The rejected designs were overlays that CI built against the current code. Each needed the product to keep a file that held exactly what it replaced, so six
files had been split off for no other reason. They are now [patches](../experiments/README.md) against fixed commits, and those files are merged again.
