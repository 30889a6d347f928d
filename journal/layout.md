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

## Events instead of callbacks

`consensus.Host` had 16 methods, and nine were effects that ran in the middle of a step of the core. A reader had to know what each could
change behind the core's back. The simulator's digest of every frame and its send time was the test for each option, on 240 seeds and 29 strategies.

| Option | Result |
|---|---|
| One list of events after `Settle`, as raft's `Ready` has | Not built. A relay would forward a QC only after the blocks' execution, and the pacemaker would see the last of several views for each. |
| Steps that end at an event, with every effect but `Append` an event | 24 of 269 runs differed. In 23 the verifier started a block later, after its ancestors' execution and not beside it. |
| The same, and `StartPreverify` stays a call | One run differed: `Resume` pruned its rounds before it had restored the member's votes. |
| The same, and `Resume` has a last step | Chosen. All 269 runs are identical. |

Three results feed back into the same step, which was the surprise. A penalty must stop the rest of its message, so the core remembers it until the event is taken.
`MayExtend` depends on the blocks executed so far, so voting pauses at an execution. The pacemaker needs each view before it follows the next complaint.
Two orders differ, and changed no run: a step that enters two views reports one, and a commit now prunes rounds before it enters the next epoch.

## Code that only tests call

`deadcode` keeps every exported method of a type that reflection can reach, and so missed all seven that a search of the type checker's uses found.
Among them were the log store's consistency proofs: auditors compute theirs from tiles. `Batch.Votes`, `ScanBlocks`, `MeasureSealedSize`,
`NewTextReader` and `localcouncil`'s `Signal` stay, because the simulator or the lab needs them.

## Planted bugs that random seeds stopped catching

After the timeouts were rewritten, the 240 seeds passed with two bugs planted. Without retransmission the council still met the simulator's bound
of 30 s, presumably by view changes, and no seed produced two valid new views that a member would accept. Each bug now names a scenario test that must fail.

## Experiments

The rejected designs were overlays that CI built against the current code. Each needed the product to keep a file that held exactly what it replaced, so six
files had been split off for no other reason. They are now [patches](../experiments/README.md) against fixed commits, and those files are merged again.

## Splitting the API port, the log store and the auditor

The type checker listed, for each proposed split, the names that would cross the new boundary.

| Split | Names that cross | Verdict |
|---|---|---|
| `api` into `listener`, `submit` and `query` | Submissions and reads share about 30: proofs, refusals and the checks that a member is current | Chosen, with those in a fourth package, `prover`. Otherwise `submit` would import `query`. |
| The mirror's update and the exports, above `audit` | 101 and 96, and the tests of `audit` could not call either | Rejected. Both drive the reader's chunks and cursors. |
| Their files and formats, below `audit` | 21 and 34 | Chosen: `audit/mirror` and `audit/export` fetch nothing. The formats need `Record` and `Filter`, which became `audit/logrecord`. |
| A mirror's reader, `logstore.Copy`, out of the store | It uses the store's view, cursors and scan after damage | Rejected. It also reads a member's own directory. Only the writer moved. |

Two golden files caught what the renames changed: an exported field appeared in the JSON of an export, and a Parquet schema has the name of its Go type.
