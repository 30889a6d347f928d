# Open leads

Models that tested the programs noted these leads, and nobody has resolved them. None is a confirmed bug unless it says so. Remove a lead when you fix it or rule it out.
The list was compared with the code of rules version 5 by reading, unless an item says that it was repeated.

## Could lose data or mislead

- A member whose newest snapshot is later than its peers', as after a wipe, may delete expired objects that they have evicted. By reading, it stays within the retention and the holds, so they would only report damage for a while.
- CSV and Parquet have no column for `not_before`, so only JSON Lines and `audit report` show an approval's later window.

## Could deny what should be allowed

- By estimate, a client cannot follow over 2,000 membership changes at once, or read 64 pending requests with 680 uncounted reviews each. The read would fail.
- If exactly f honest members report a [time lag](suspended-hosts.md#time-windows), a faulty one can start and end it every 5 s. A device whose own clock has stepped too might then refuse new approvals.
- A clock that is 35 days slow replaces a good confirmation of the pin with an old one, which was repeated with `council update`. If the membership is older than the limit, the pin is stale once the clock is corrected. The error names the remedy.
- A fleet of `break` or freeze operations from before rules version 4 has no lease exemption.
- A role that one policy added and the next removed loses access to the decision, unless its holder is a counted reviewer. That was repeated with `get`, which exits 1. The log does not record the roles that were needed in between.
- Under a time lag, a command with a FIDO key was seen to need 3 or 4 touches instead of 2. A `Guard` with fewer `Options.Members` than a quorum looks up an unlogged redemption for 24 hours.

## Could cause delays

- A search of 7 minutes found four strategies that exceed a bound by 2 to 41%, all with light clients whose calls a member withholds. They fail without the fixes of the manifests too.
- A principal's urgent requests may starve its own large fleet. A Byzantine origin may stretch the timer for a lost batch to the commit timeout.
- A correct leader was replaced once as a period of slow fsyncs ended, and not in four repetitions.
- A Byzantine origin ignores the shares, so only the builder's 176 to 288 units a block limit its floods.
- Ten members that send only valid messages can each draw 10 MB/s of cuts, batches and blocks from every member, and send it 32 MB/s. No scenario does that for long.
- After a site's return, a quarter of the requests [still went to another site](large-run.md#500-machines) two minutes later, and the median stayed at twice its earlier value. The client's ranking has changed since, and the run was not repeated.
- A load report does not cover a principal's own backlog, so light clients copy such calls to their whole pool until each member has refused that principal, and then once a second to each.
- Members that falsely report no delay get a copy of every late call, which costs the client a message each.
- The [pacing of a long outage's calls](withheld-calls.md#rules-that-caused-load) has run only in virtual time. A cut-off client still dials every member when its site returns.
- The check of a policy against the registry takes 18 s on 4 cores if 200 policies each read a unique attribute of 20,000 resources. A command makes it twice, and each member that admits the proposal once more, so the first submission would time out.
- The cost of a change does not count the grants and keys that a changed principal already has.
- A backfill from peers by a member with `retention_days`, whose archive lacks the segments, still waits for the archiver's passes. A new member also builds one search index every 20 s.
- `bulwark-lab history --redeem` writes at most 57,000 entries a second on 32 cores, so no backfill or set of shards has been measured on a log of over 9 million entries, and a backfill at only one size.
- From reading: a light client's usual latency follows a slower council only after about seven answers. If the delay rises to 850 ms, a withheld call can meanwhile wait 1.45 s.
- From reading: one false refusal takes a valid submission that is slower than 600 ms to 2f + 1 members. One very slow lone retry keeps a client's target latency high until the next one.
- From reading: a principal's backoff also delays its urgent copies. A snapshot start writes a whole snapshot before the member votes.
- When the membership changed in an overload, a client with a backlog returned nothing for 2 to 4 s, and its timeouts advised a current `council.json`.
- With three of four members convicted, in a build without the fence, the view changed every 10 to 20 ms.
- One member's lasting refusal may end the pacing of a shed call.
- A thousand light clients that were short of CPU spent a fifth of it on membership polls during `ten-leaders-mute`, and waited 20 s. Such polls may sustain themselves.
- Small councils on 2 or 3 cores took 13 to 17 s to drain a backlog, or did not recover, when 15 to 50% of the calls came from new clients. Without new clients they took 0.1 s.
- After a pause of 11 members for 30 s, 30 gateways took 35 s to drain 9,000 calls.
- With 38 processes on three cores, 31 voting members certified nothing for 81 s after a restart, with WAL writes of over 5 s. It was seen once.
- With a `jitter_ms` of 30 to 50, a leader with a slow disk handed over after 6 to 8 s instead of 3.
- `pending` took 4 s for 200 lease fleets of 1,000 resources beside full tables, and may reach its timeout.

## The manual

- The examples of `docs/audit.md` work, but its sections from "Mirror" on are hard to read on a first pass. They use "frame", "QC" and "tile" with no link to the glossary, which lacks "tile".

## Never tried on real processes

- A full table of open attempts, and a full shared table of unacknowledged uses.
- The bulk catch-up of a voting member that the others outrun, and the portal behind a load balancer.

| Area | Untried |
|---|---|
| Scale | Disk faults, archives and snapshot starts with 31 members; a split of 60 s with 31 members at 2,000 requests a second; outages of over 5 minutes with calls that have no timeout |
| Disks | Lost renames and directory entries; torn sectors; power loss during an eviction or a repair; the loss of both copies of the membership changes on all members with a long log (four members with a short one recovered) |
| Attacks | A hostile uploader to the archive; forged frames in `damaged*`; removed members that send malformed or slow data; colluders against the table of uses or the recheck; a false `Bulwark-Log-Time` header; a leader that times its delays to the deadline |
| Membership | The guards beside a link that fails in one direction; a client whose `council.json` is two replacements old while f members are down; a snapshot start during a recheck |
| Platforms | `exec` and `proxy` on macOS and Windows, with BusyBox, and under systemd; gRPC clients on BoringSSL, which may not offer Ed25519 |

## Tests

- At a load average of over 150 on 32 cores, with the race detector, a Chromium test of the console lost a list's scroll position once.
- At a load average of 320, the councils of `TestCrashPoints` did not start within its timeout.

## Response delays and proposal checks

- About f Byzantine members that withhold their echoes can lower the council's median [response delay](responsive-relays.md). On links with jitter, honest members might then report a lag of up to 120 ms, and clients would prefer others.
- After a lasting rise of the round trips, the simulator shows an inflated response delay for about a minute, which can distort the choice of relays.
