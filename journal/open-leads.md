# Open leads

Models that tested the programs noted these leads, and nobody has resolved them. None is a confirmed bug unless it says so. Remove a lead when you fix it or rule it out.
The list was compared with the code of rules version 5 by reading, unless an item says that it was repeated.

## Could give a wrong answer

- While the log is ahead of the clocks, a period starts early by that lead. This is from reading.

## Could make stored data unreadable

- A survivor whose old segments are evicted gives no tile export, because `--source` refuses `--archive`. No data is lost: the objects are the segment files.
- A refused review that cites an old ID may make a recent search or export need that old segment.

## Could deny what should be allowed

- If exactly f honest members report a [time lag](suspended-hosts.md#time-windows), a faulty one can start and end it every 5 s. A device whose own clock has stepped too might then refuse new approvals.
- A clock that is 35 days slow replaces a good confirmation of the pin with an old one, so the pin is stale once the clock is corrected. The error names the remedy. It was seen once.
- With over 16 approvers, the suspension of one whose review did not count also denied the redemption. It was seen once, under rules version 4.
- A fleet of `break` or freeze operations from before rules version 4 has no lease exemption.
- A role that one policy added and the next removed loses access to the decision, unless its holder is a counted reviewer.
- With an empty `PATH`, `exec` refuses a script whose `env` would find its command in the working directory. The approval stays unused.
- A certificate with about 150 transitions of 31 members exceeds the limit of `proxy` on headers.

## Could cause delays

- The last tuning of the [shares](shares.md) ran only in the simulator and with few members. Repeat `censor-colluders`, `withhold-slow-colluders`, `leader-site-frozen-peak` and `run --rate 5000 --redeem 0.9` with 31.
  With a machine for each member, `withhold-slow-colluders` had waits of 8.6, 1.2 and 6.4 s after the change to the reminders, against 2.1, 1.0 and 3.1 s before it.
- `test/overload` passes, but its longest wait in the broad overload was 10.6 s in one run, against 5.1 s before the shares. That is not traced.
- A slow leader answers each reminder with every cut above the sender's height, so it sends the same cuts several times.
- A Byzantine origin ignores the shares, so only the builder's 176 to 288 units a block limit its floods.
- Beside withholding members, `c3068164` had longer waits than `9af4fe62` in [three alternating runs of three](machine-for-each-member.md#after-the-choice). It is not traced.
- After a cut-off of 30 s, client machines with one core and 36 clients [stayed slow for 30 to 40 s](machine-for-each-member.md#101-machines). The 2,000 clients of that run ended with about 1,500 connections at each member.
- The lab's dispatcher [falls behind](load-reports.md#what-a-light-clients-call-costs) by the timeout when its process is short of CPU, which understates the throughput of light clients. Arrivals that are generated ahead and taken without a lock were not tried.
- A load report does not cover a principal's own backlog, so light clients copy such calls to their whole pool until each member has refused that principal. A query by digest would avoid that, and the second delay of a withheld call.
- A client's pool has one honest member at least. If that restarts while the others withhold, calls wait for it: 1.4 s in a simulated council of four. The client does not turn to members outside its pool.
- Members that falsely report no delay get a copy of every late call, which costs the client a message each.
- `ten-members-lie-light` has not run on real processes with the load reports. With the earlier client, [it once took 26 s](bugs/api/light-clients-collapse-beside-liars.md).
- A Byzantine origin can replay hundreds of a principal's authentic requests that the builder refuses, such as those from before its key's activation. They would use that principal's turns until they expire. This is from reading.
- A Byzantine member can pad the proof of a redemption to 56 KiB. The copy is valid, and its principal is charged for it. This is from reading.
- After a member had flooded for one second, two of its three peers ignored it for an invalid signature once a second, until the run ended 12 s later. Its equivocation in that time was never convicted. Held statements are probably verified, and penalized, one by one. It was [seen once](machine-for-each-member.md#51-machines), with the earlier request path.
- The check of a policy against the registry takes 18 s on 4 cores if 200 policies each read a unique attribute of 20,000 resources. A proposal makes it twice.
- In an overload of light clients on separate machines, garbage collection took 16% of a member. A [larger headroom](cpu-roofline.md#what-was-not-taken) was not tried there.
- The cost of a change does not count the grants and keys that a changed principal already has.
- A member that was down during a deletion and returns under a legal hold keeps its earlier start. It reports the segments that it had evicted, and the others have deleted, as damaged until the hold ends.
- A backfill from peers by a member with `retention_days`, whose archive lacks the segments, still waits for the archiver's passes. A new member also builds one search index every 20 s.
- In the only run of a backfill at 62 MB/s under load, the p99 rose from 40 to 59 ms. The members shared a disk and a busy host with the S3 server, and the cause is not diagnosed.
- `bulwark-lab history --redeem` writes at most 57,000 entries a second on 32 cores, so no backfill or set of shards has been measured on a log of over 9 million entries.
- A shard of a quiet council starts in up to 26 s, probably to hash the states between two kept snapshots.
- `audit prove` of a deleted entry waits for the API's timeout of 10 s before it reports the deletion.
- A listing of leases needs identical pages from a quorum, which may take many rounds while leases change quickly.
- The complaint timers might stop if some honest members are alone in a later view, so that a height that f + 1 peers reported cannot commit again. It needs f of at least 2.
- `usualRoundTrip` in `internal/peers` rises by only 4 ms an hour. After a lasting change of route every member counts as distant, and none offers to take the leadership back to the preferred site.
- Ten faulty senders can shrink a member's rebroadcast window (`internal/mempool/rebroadcast.go`), and one member's lasting refusal may end the pacing of a shed call.
- A thousand light clients that were short of CPU spent a fifth of it on membership polls during `ten-leaders-mute`, and waited 20 s. Such polls may sustain themselves.
- Small councils on 2 or 3 cores took 13 to 17 s to drain a backlog, or did not recover, when 15 to 50% of the calls came from new clients. Without new clients they took 0.1 s.
- After a pause of 11 members for 30 s, 30 gateways took 35 s to drain 9,000 calls.
- With 38 processes on three cores, 31 voting members certified nothing for 81 s after a restart, with WAL writes of over 5 s. It was seen once.
- With a `jitter_ms` of 30 to 50, a leader with a slow disk handed over after 6 to 8 s instead of 3.
- `pending` took 4 s for 200 lease fleets of 1,000 resources beside full tables, and may reach its timeout.

## The manual

- No test runs the commands of `docs/engineer.md` or `docs/deployment.md`. One checks only that their commands and flags exist, so an example that the policy denies can go unnoticed.
- The examples of `docs/audit.md` work, but its sections from "Mirror" on are hard to read on a first pass. They use "frame", "QC" and "tile" with no link to the glossary, which lacks "tile".

## Unclear messages

- `council assemble` warns that a policy "needs 1 reviewers" and that "1 principals hold" a role.
- `requester_inactive` says "suspended or revoked" also for an expiry. A proposal of the help desk whose owner has since gained a built-in role is denied with "governance needs the role admin".
- During a time lag, an early redemption names a start of the use window that the wall clocks have already passed.
- `doctor --dir` says that all peers accept connections if a link completes the TCP handshake and then passes no data.
- A member that is restored with retired keys answers `/readyz` with `syncing: starting`. `doctor --dir` names the cause.
- `--source data/log` called evicted segments damaged, and also a log that has only the genesis. With a retired `council.json` it advised `council update`, which fails with f or fewer survivors.

## Never tried on real processes

- A full table of open attempts, and a full shared table of unacknowledged uses. `proxy` keeps its waiting results only in memory, so a crash during an outage leaves them unreported.
| Area | Untried |
|---|---|
| Scale | Disk faults, archives and snapshot starts with 31 members; a split of 60 s with 31 members at 2,000 requests a second; outages of over 5 minutes with calls that have no timeout |
| Disks | Lost renames and directory entries; torn sectors; power loss during an eviction or a repair; the loss of both copies of the membership changes on all members |
| Attacks | A hostile uploader to the archive; forged frames in `damaged*`; removed members that send malformed or slow data; colluders against the table of uses or the recheck; a false `Bulwark-Log-Time` header; a leader that times its delays to the deadline |
| Membership | The guards beside a link that fails in one direction; a client whose `council.json` is two replacements old while f members are down; a snapshot start during a recheck |
| Platforms | `exec` and `proxy` on macOS and Windows, with BusyBox, and under systemd; gRPC clients on BoringSSL, which may not offer Ed25519 |
