# Following membership changes

**Problem.** The auditor's reader asked for membership changes only when every member had failed. One stale member kept answering under the
retired membership, so a running mirror stopped growing and reported no error. `notify` and the `audit` commands also started each run from
`council.json`, and could not find a council whose pinned members had all left.

## When the reader asks

| Option | Verdict |
|---|---|
| When any member names an unknown membership | Not enough: members with new TLS keys or addresses name nothing. |
| Before every poll | Each poll of a council with fewer than f + 1 reachable members would wait 3 s. |
| Both the first and every 10 s | Chosen |

## Where a restart finds the changes

| Option | Verdict |
|---|---|
| `council.json`, as a device does | It is often read-only, and an auditor may keep an old one on purpose. It would also need `ConfirmCouncil`, which fails once fewer than f + 1 old members remain. |
| A field in each cursor | Four formats change. |
| A council file beside the command's state; for a mirror, its manifest | Chosen. The directory is known to be writable. It is a cache, trusted as much as the process that wrote it, and `council.json` wins a conflict. |

## One copy of the rules

`trustroot` has the loop, the verification of a response, the rule for a member that is not voting, and the call without a pinned key. The fan-out stays
in two forms: a client's goes through its routing and open connections, and a member [links no client](layout.md#discovery-without-the-client).
