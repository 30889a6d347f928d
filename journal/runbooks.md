# Set-up and runbooks

## The ceremony

- **One way to build a council.** `init` calls the same three steps as production: create a member's keys, assemble the
  genesis, install it. So every test exercises the ceremony's code.
- **The genesis is deterministic** given its inputs and `--time`. The alternative was for every member to sign the genesis,
  which needs a second round and a new format. Instead each site rebuilds it and compares one hash, and `member init`
  requires that hash.
- **`member init` runs once.** It creates a signer state that votes at once, so a second run after a lost disk would be a
  member that has forgotten its votes. It refuses a directory that already has `council.json`, and gives no signer state to
  a key that is not in the genesis. It cannot detect a copy of the directory that was made before the first run.
- **A membership proposal checks that a quorum is already voting.** Replacing 11 members with machines that then fail to
  start would halt the council with no quorum left to undo it. The state machine cannot know who is up, so the command checks.

## Rehearsals

`scripts/rehearse-runbook` on 31 local members at 2,000 requests/s, one run each. The 32-core machine was shared with other
jobs (load average 50 to 90), so the latencies show only that nothing stalled.

| Procedure | Requests | Failed | Longest wait |
|---|---|---|---|
| Lost disk | 30,012 | 0 | 0.23 s |
| Lost site with the leader, its return, then 10 members lost and replaced | 60,215 | 0 | 0.30 s |
| Convicted member, replaced | 40,040 | 0 | 0.15 s |
| All 31 keys rotated in one proposal | 40,040 | 0 | 0.21 s |
| 11 members killed, and started again after about 3 s | 35,992 | 0 | 5.9 s |
| Rolling restart, site by site, with the same binary | 60,215 | 0 | 0.30 s |
| 11 members wiped; then the load on the successor council | 10,113 | 0 | 0.04 s |

The first attempt failed three of the seven, for two reasons:

1. **A replacement member never voted.** Once admitted, its peers connected to it, so it did not consider itself isolated
   and never asked for the membership change. Absent from the membership that it knew, its catch-up ended at height 0
   every second. The 7-member test had passed, and so had a manual run with an idle council, where the member fetched the few
   blocks through consensus. A member now asks for membership changes whenever its log stops growing. The two rows with
   replacements were measured with a first fix, which asked whenever the member was not listed; with the final one, the lost
   site had 0 failed requests and a longest wait of 0.44 s.
2. **A halted council could not be exported as tiles.** The blocks of its last second never get a checkpoint (747 entries
   in one run). The export now stops at the last checkpoint with a warning, and the runbook adds a JSON Lines export.

## Alerts

An alert on any one member's metric lets one Byzantine member page the operators, so alerts about the council take the median. promtool
accepts a rule whose metric does not exist: the break-glass counter was missing when its rule was written. A test now
compares the rules with a running member's metrics.

## systemd and other platforms

The guide's commands ran as written under Debian 12's systemd 252 in a QEMU guest, with four members on one host: enable,
readiness, SIGKILL (restarted by the unit), restart, stop (exit 0 in 0.2 s), a wiped `data/`, a key rotation, a missing
configuration, and a reset of the guest. The hardening broke nothing. From inside the unit's mount namespace, another member's
directory was read-only and `/home` unreadable. One gap: the unit had no way to pass an archive's credentials.

The arm64 archive under qemu-user and the Windows archive under Wine 10 each ran 40 commands of the guides, served the console
and voted as a member, with no change. Wine 8 cannot start a Go 1.26 program. Wine 10 refuses an ioctl of Go's UDP sockets,
with which `demo` reserves ports; with that reservation removed for the trial, the demo ran.
