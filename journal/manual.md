# What belongs in the manual

## Problem

docs/ had 50,600 words at the second release, and still 39,200 after a first revision, against a target of 35,000. Several pages gave figures
of earlier releases. Earlier cuts had shortened sentences until a newcomer could not follow them, so this one had to remove content.

## Options

| Option | Result |
|---|---|
| Compress the prose further | Rejected: it caused the problem. |
| Drop limits and formats | Rejected: they cannot be learned from anywhere else. |
| Move the simulator's and the lab's reference to their packages | Chosen, about 1,550 words. Only someone who extends those tools needs each check, action and option. |
| Move the bytes of the log's files and of a snapshot to their packages | Chosen, about 950 words. The WAL and the transport were already specified there. Everything that a verifier parses stays in docs/. |
| Leave flags and subcommands to `--help`, and the client's methods to `go doc` | Chosen, about 1,200 words. The pages keep what those lack: limits, reasons and examples. |
| Keep an earlier release's figure with the remark "not repeated" | Rejected: a reader takes it for today's. It was measured again on a smaller log, or is now only in this journal. |

The cost is that the manual no longer has a figure for a returning site ([catch-up.md](catch-up.md)), for the effect of auditors on approvals
([audit.md](audit.md)) or for the enforcement tools ([enforcement.md](enforcement.md)). Each needs 31 members on idle machines.

## What measuring again found

The manual said that only one shape of block exceeds its charge by much. But a block of actions on a resource with 30,000 leases on its descendants
takes 255 to 422 µs a unit in four runs, nearly all of it on the consensus goroutine. The second release took 393 and 455 beside it, so it is no
regression, but [metering.md](metering.md#times-of-the-costliest-blocks) had recorded at most 44 for an action. The load average was 23 to 40 on 32 cores.

## A trial of the commands

The model that revised the pages ran their commands as an engineer, an operator and a regulator, on councils of 4 and 5 members, without systemd, PAM, S3 or DuckDB.
`TestDocumentedCommandsAndFlagsExist` passed for all of the commands below, because it checks only names.

| Page | Failure |
|---|---|
| Enforcement | `proxy` and `exec` ran with the engineer's key, which may not redeem. |
| Runbooks | The proposer of a new member also reviewed it, and was denied. |
| Governance | A replacement key from `keygen new` signs as the principal `new`, and is refused. |
| Notification | The cursor's directory did not exist. |

The auditor's guide, whose blocks a test runs, had no failure.

## Whole sentences

Earlier cuts had kept every fact and dropped the subjects, so a rule could be read only by someone who knew it. This revision had no target for the length. Each guide starts with an example,
and a paragraph that listed cases became a table or a list. Figures from earlier releases were measured again where one machine can do that, and otherwise moved to this journal.
`TestEngineersGuide` and `TestDeploymentGuide` run the commands of those two pages, without the prompts and the steps that need root.
