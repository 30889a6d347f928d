# One rig for one machine and for many

**Problem.** Three lists of scenarios existed: the table of `TestTargets`, a Python script for a machine per site, and a patched copy of it for a machine per member.
The scripts parsed logs with regular expressions, had their own flood generator, and checked neither the members' logs nor one load machine's certificates against another's.
The copy needed an edit of the lab, which could select members only by site. Several scenarios had two or three definitions, and `steps` and `overload` each named two different loads.

## How the machines agree

| Option | Result |
|---|---|
| A coordinator that tells agents what to run | It would shorten the gaps between runs. But it is a service that runs commands on every machine, and its traffic shares the network that is under test. |
| Barriers through the council itself | A scenario without a quorum could not end. |
| **The same times, computed on every machine** | Chosen. A run costs 26 s plus up to 5 s beyond its load, against about 15 s in the scripts, which checked no recovery. A machine that is late says so, and the report refuses that run. |

All runs start from one archive, so they have the same keys and addresses. A member that outlived its run could therefore give its log to a member of the next.
The next setup starts only after the timeout at which the harness kills a member, and clients close at the end of their run.

## Checking logs that stay on their machines

The first plan was to copy each machine's leaf hashes. That is 6 MB for an overload, from each of 31 machines. A machine now reports only the root at each block's log size,
after the checker has computed that root from the stored entries. A load machine has verified the proof from each entry to its certified root, so equal roots show P2 and P3.
The check that the log holds only requests that were sent needs the entries, and runs only on one machine.

## Faults that did not work on several machines

| Fault | Cause | Now |
|---|---|---|
| `partition` with `with_clients` | The emulation blocks at the receiver, and a load machine does not know who leads. | Clients announce their site, and the member also withholds its own writes. Only such runs pay for the framing. |
| `request_flood` with `capacity_factor` | Each load machine would have measured the whole capacity alone. | They measure at the same time, each with its share of the calls, and flood in proportion to their own result. |
| A target that depends on the leader | A machine whose only member was down gave up its schedule. | It skips that fault. Each machine still asks its own members, so the report flags a fault on whose target they disagree. |

## What changed in the scenarios

Every limit is kept. Where one run had two limits, the stricter one remains: 700 ms for `leader-censors-principal`, and 3.5 s for `ten-leaders-mute`.
The scripts had no limits in code, so theirs come from the table in `docs/performance-machines.md`. "No slower" and "no lower" compare two builds, and are not encoded.

| Script | Now | Difference |
|---|---|---|
| `frozen-site`, `ten-mute`, `members-flood`, `ten-lie-light` | `leader-site-frozen`, `ten-leaders-mute`, `ten-members-flood`, `ten-members-lie-light` | The fault lasts from 5 to 15 s, instead of from 3 or 4 s to the end, and the timeout is 30 s. The limit of 350 ms applies on several machines. |
| `frozen-site-peak` | `leader-site-frozen-peak` | None |
| `steps` for five member machines | `steps-narrow` | None. `steps` has the wider range that was used with a machine for each member. |
| Each `-light` scenario | The suffix, on any name | The warm-up is that of the gateways, at most a second shorter. |
| `withhold-slow-colluders` | `withhold-slow-colluders-light` | None but the next row |
| The colluders' program | `request_flood` with `copies` | Arrivals are Poisson, requests are those of the default load, and a stream sends every 10 ms instead of 40. All ten principals send from every site, and from connections without credentials. |
| `overload` of `TestTargets` | `overload-urgent` | None |

`censor` and `ten-censors` stay beside `leader-censors-principal` and `ten-leaders-censor`, because a principal with 1% of the load is another attack than one with 13%.
Of the schedules on which a redesign of the request path is judged, `censor-and-flood`, `starved` and `starved-partition` were new. The others were shorter forms of existing ones,
apart from a flood of batches, which has no meaning in today's protocol.

## Runs

No separate machines were used. Each machine was a process, with its members on a loopback address of their own, on four shared cores and at a twentieth of the rates. So these runs test the rig, and their waits mean nothing.

| Layout | Scenario | Result |
|---|---|---|
| 5 members, a machine each, and 2 load machines | `every-fault-light`, `censor-colluders-light` | No violation and no failed request. Each fault of a leader caused one view change. |
| The same, with two builds in turns and `--redeem 1` | `slow` | No violation, and no failed redemption |
| 7 members on 5 machines, and 5 load machines | `bursts`, `starved-partition` | No violation |
| One machine | `bursts`, and `bad-disks` with `--redeem 1` | No violation |

The first test of `terminate` looked for the handover in the leader's own log, and failed in some runs. The followers ask for a handover, and the leader logged one only if it happened to join them.

## The scripts in test/cases

That directory had 14,400 lines that CI never ran: a reproduction of each fixed bug, which also has a Go test, fourteen load scripts, and a third history checker. Commit `12dbf6b1` has them all, with the record of what their runs ruled out.

| What only they had | Decision |
|---|---|
| Failed writes, fsyncs and renames through `strace`, and full disks on loop devices | The faults `io_error` and `disk_full`. They need no root, and the exit must name the injected error. |
| Single broken links, through TCP relays or `ip rule` | The fault `broken_links` |
| SIGTERM under load | The fault `terminate` |
| A model of decisions, real-time order, rotations and replacements beside faults | `test/promises` already has these checks. |
| Altered peer messages, and two processes with one member's keys | Not moved. In 196 rounds they broke no promise, and the simulator's adversary also rewrites and equivocates. |
| Real power loss on ext4 and XFS, dropped packets, and clock steps through the kernel | Not moved. They need root, and a run on separate machines has the first two. |
| Random loads for `proxy`, the archive, mirrors and upgrades | Not moved. Each has its own harness, and the bugs that they found have Go tests. So nothing now searches those areas at random. |

[open-leads.md](open-leads.md) has what their authors saw or suspected and nobody has resolved.
