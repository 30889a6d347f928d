# Journal

Each entry records one design decision: the problem, the options with their figures, and what failed. An entry describes the code of
its time. [The manual](../README.md) describes today's, and its [glossary](../docs/glossary.md) defines the terms.

Models wrote the code and these entries, and did every review, trial and check that they report; no person took part. *The first release* is
commit `0ca65fc`, *the second release* `27bbcc9`, and *the third* `263f522`. P1 to P8 are the [promises](../docs/threat-model.md#promises). A *target* is a figure that was set
before the work. A path under `test/cases` names a script that commit `12dbf6b1` has. [open-leads](open-leads.md) lists what is suspected and unresolved.

## Consensus and liveness

- [prior-work](prior-work.md): What the protocol takes from other systems, and where it departs
- [consensus-core](consensus-core.md): The shape of the deterministic core
- [stability](stability.md): The rules by which load replaces no leader, and each version that collapsed
- [pacemaker](pacemaker.md): The second release's timeouts and bound, and their defects
- [liveness](liveness.md): Long waits after outages and under overload
- [admission](admission.md): Admission control under floods
- [simulated-hosts](simulated-hosts.md): Making the simulator show a collapse under load
- [real-client-in-simulator](real-client-in-simulator.md): Simulating the real routing and admission, what their copies hid, and why light clients collapse
- [stage-timings](stage-timings.md): Where a member measures the stages of a request, and why only the slowest is logged
- [evidence](evidence.md): Finding every equivocation
- [crash-recovery](crash-recovery.md): A halt after a crash during a key rotation
- [restart-fence](restart-fence.md): Why a restored disk causes no second vote
- [retired-keys](retired-keys.md): Why catch-up distrusts retired keys
- [retiring-members](retiring-members.md): Keeping a removed disk until the members have verified the log
- [membership-guards](membership-guards.md): Erasing retired keys, dating a confirmation, convicted addresses and the limit on leaving machines
- [checkpoints](checkpoints.md): Cosigning the log without a log key or a WAL record

## Speed

- [baseline](baseline.md): The commit against which gains are measured
- [block-interval](block-interval.md): The block interval and the pipeline's depth
- [vote-routing](vote-routing.md): Site relays against all-to-all votes and a collector
- [signatures](signatures.md): Ed25519 lists against BLS, and batch verification
- [cpu-per-block](cpu-per-block.md): Where a member's CPU time goes
- [cpu-per-request](cpu-per-request.md): Less work for each request in floods and overloads
- [run-to-completion](run-to-completion.md): Fewer thread wake-ups between socket and vote
- [cpu-roofline](cpu-roofline.md): The floors of CPU, packets and bytes, compiled predicates, and what is left of the gap
- [capacity](capacity.md): The highest rate on one machine
- [redemption-load](redemption-load.md): The lab's load with redemptions, and their roofline and first profile
- [redemption-citations](redemption-citations.md): Citing an approval by its leaf, the table that the state keeps, and each change's gain
- [redemption-witness](redemption-witness.md): The design of citations that lost, whose proofs travel unlogged
- [device-confirmations](device-confirmations.md): Cheaper confirmations beside each redemption, and what they must keep
- [thousand-machines](thousand-machines.md): The run with 1,000 client machines
- [machine-for-each-member](machine-for-each-member.md): Both request paths on 36 machines, and the rehearsals of the large run
- [fault-measurements](fault-measurements.md): Waits under faults with the first release's timeouts
- [interface-latency](interface-latency.md): The latency of each client interface

## Storage and network

- [wal](wal.md): The signer's write-ahead log
- [log-store](log-store.md): The log's format, compression and hashing
- [segment-holders](segment-holders.md): Each segment has f + 1 holders
- [retention](retention.md): Deleting old entries without losing a retained one or excusing a liar
- [year-seven-archive](year-seven-archive.md): Replacing a member, and idling, with 63,000 objects in the archive
- [catch-up](catch-up.md): Snapshot starts, backfill and their cost
- [transport](transport.md): Connections between members
- [api-port](api-port.md): Protecting the API port from callers without a key

## Decisions

- [state-machine](state-machine.md): Speculation, readers and snapshots
- [final-refusals](final-refusals.md): Every cause of a refusal that can end, and the tolerance for slow clocks
- [approver-proofs](approver-proofs.md): Proving the approvers of approvals from before rules version 4
- [policy-evaluation](policy-evaluation.md): Making Cedar fast, and adding reviews and quotas
- [metering](metering.md): Limits on the cost of a request
- [rules-version](rules-version.md): Changing the rules while old logs still replay
- [stolen-keys](stolen-keys.md): Stolen keys and unsafe defaults
- [fleet-approval](fleet-approval.md): One approval for many resources
- [proposal-diffs](proposal-diffs.md): Showing what a proposal changes
- [context-types](context-types.md): Denying a context value whose type would evade a restriction
- [proposal-checks](proposal-checks.md): The checks of a proposal for every client, and why members do not decide by them
- [restrictions-review](restrictions-review.md): Further ways to lose a restriction, which a review of those checks found
- [silent-restrictions](silent-restrictions.md): Refusing changes that disable a restriction, and who enforces each check
- [periods](periods.md): Starts and expiries of principals, keys and roles, and rotas
- [hardware-keys](hardware-keys.md): Assertions in a request, the rules for a portal, and attestation
- [action-results](action-results.md): Reporting how an action ended, further attempts, and what released programs must still parse
- [break-glass-acknowledgment](break-glass-acknowledgment.md): Who follows up a use of break-glass, by when, and what the state keeps
- [maintenance-windows](maintenance-windows.md): Approvals whose use window starts later
- [helpdesk](helpdesk.md): Enrolling keys without administrators, and exports from HR
- [portal](portal.md): Passkeys in a browser, with a server that has no keys and no storage
- [operations-in-force](operations-in-force.md): Listing the leases and freezes in force
- [csv-import](csv-import.md): Importing principals without misreading them
- [successor-inheritance](successor-inheritance.md): What a successor council inherits, and how it loads a state of any size

## Clients and tools

- [client-api](client-api.md): The API and the Go client
- [client-stability](client-stability.md): Probes and the retry budget, so that a client does not amplify a stall or an overload
- [client-retries](client-retries.md): Draining refused calls, copies that do not help, a frozen leader's site, and withholding beside a Byzantine leader
- [request-path](request-path.md): Batches, manifests and cuts, the options for each, and what keeps that design out of the product
- [attacks-on-the-request-path](attacks-on-the-request-path.md): What the search found in batches, manifests and cuts, and both designs in the simulator
- [load-reports](load-reports.md): Routing by what members report: better in simulation, worse on one saturated machine, and not in the product
- [client-routing](client-routing.md): Choosing a member, and hedging
- [faulty-preferred-member](faulty-preferred-member.md): Telling a faulty member from a slow council
- [following-memberships](following-memberships.md): One way for every tool to follow membership changes
- [request-history](request-history.md): Finding a request's reviews and use
- [approval-status](approval-status.md): One derivation of what became of an approval
- [command-line](command-line.md): Choices in the command line
- [enforcement](enforcement.md): Guarding devices, and notification
- [enforcement-faults](enforcement-faults.md): Faults of `proxy`, `notify`, PAM and the flags
- [quorum-reads](quorum-reads.md): Reads that omitted what the log holds
- [stale-answers](stale-answers.md): The stale answers that the quorum reads had left
- [statuses-and-causes](statuses-and-causes.md): The state of a lease or a freeze, the cause of a denial, and the console's search
- [console](console.md): Keeping the console from showing stale facts
- [runbooks](runbooks.md): The key ceremony and the rehearsed procedures
- [audit](audit.md): Reading the log without trusting or slowing members
- [mirror](mirror.md): Auditing without the council
- [mirror-updates](mirror-updates.md): Which files an update of a large mirror checks
- [search-index](search-index.md): Queries from which no member can hide a match
- [shards](shards.md): Replaying the log on many machines without a coordinator
- [export-integrity](export-integrity.md): Exports that are complete, or say that they are not
- [pin-age](pin-age.md): An age limit on every client's `council.json`, and audits without a confirmation
- [suspended-hosts](suspended-hosts.md): Expiring approvals in time that the members did not measure
- [time-discontinuity](time-discontinuity.md): Ending approvals after an outage that nobody measured
- [source-age](source-age.md): The age of a halted log and of a mirror, and a client's wrong clock

## Testing and layout

- [simulator](simulator.md): The deterministic simulator, and a model's review of consensus
- [adversary-search](adversary-search.md): Searching for attacks on liveness
- [disabled-rules](disabled-rules.md): Testing that each rule is needed
- [lab](lab.md): Byzantine members and faults on real processes
- [one-rig](one-rig.md): One catalog of scenarios for one machine and for many, without a coordinator
- [wan-emulation](wan-emulation.md): Emulating the WAN on one machine
- [independent-check](independent-check.md): The check of the promises, and its runs
- [independent-attacks](independent-attacks.md): A model's attempts to get an approval that the rules forbid
- [second-verifier](second-verifier.md): A verifier that a model wrote from the manual alone
- [user-trial](user-trial.md): A model's trial of the manual
- [fault-review](fault-review.md): A model's search for more crashes and unbounded work
- [replaced-tests](replaced-tests.md): Each test that was changed or deleted, and why
- [manual](manual.md): What belongs in the manual, and what in a package or in `--help`
- [layout](layout.md): Packages and their import rules
- [changed-tests](changed-tests.md): Tests that the fixes changed
- [cost-of-fixes](cost-of-fixes.md): What the fixes after the third release cost a request

## Bugs

- [action-starts-after-expiry](bug-action-starts-after-expiry.md): `exec` and `proxy` could start an action after its approval had expired
- [active-start-unknown](bug-active-start-unknown.md): Start-up could not place the active segment after two faults
- [added-reviewer-misses-decision](bug-added-reviewer-misses-decision.md): A reviewer whose role a later policy added could not read the decision
- [address-spellings-pass-as-distinct](bug-address-spellings-pass-as-distinct.md): Two spellings of one address passed as distinct
- [adjacent-damage-blocks-mirror-repair](bug-adjacent-damage-blocks-mirror-repair.md): A mirror was not repaired if its source lacked the frame after the damaged one
- [administrator-veto-by-suspension](bug-administrator-veto-by-suspension.md): One administrator vetoed a proposal by suspending its proposer
- [answering-member-reported-unreachable](bug-answering-member-reported-unreachable.md): A member that refused the status call was reported as unreachable
- [approval-outlives-outage](bug-approval-outlives-outage.md): In a log that was ahead, an approval did not age during an outage
- [archive-credentials-ignored](bug-archive-credentials-ignored.md): Unusable archive credentials became anonymous requests
- [archive-length-flip-stops-archiver](bug-archive-length-flip-stops-archiver.md): One bad object stopped all uploads and evictions
- [archive-listing-memory](bug-archive-listing-memory.md): One response of the archive exhausted a member's memory
- [archive-outage-blocks-backfill](bug-archive-outage-blocks-backfill.md): An archive outage blocked a backfill below an evicted segment
- [archive-outage-blocks-recent-search](bug-archive-outage-blocks-recent-search.md): An unreadable old block failed every search of recent entries
- [archive-settings](bug-archive-settings.md): The archive's region, credential process and plain HTTP
- [archive-stall-blocks-reads](bug-archive-stall-blocks-reads.md): A stalled archive blocked reads of recent entries, and its failures were reported as final
- [archive-stall-delays-vote](bug-archive-stall-delays-vote.md): A stalled archive cost a member 90 s for each missing segment
- [assemble-prints-truncated-time](bug-assemble-prints-truncated-time.md): `council assemble` printed a `--time` that gave another council ID
- [attackers-replace-correct-leader](bug-attackers-replace-correct-leader.md): Byzantine members and colluding principals can replace a correct leader
- [audit-under-unconfirmed-membership](bug-audit-under-unconfirmed-membership.md): An audit reports a result under an unconfirmed membership
- [auditor-holds-all-streams](bug-auditor-holds-all-streams.md): One auditor could hold all of a member's frame streams
- [backfill-from-evicted-peers](bug-backfill-from-evicted-peers.md): A backfill from peers that had evicted the segment never ended
- [backfill-ignores-retention](bug-backfill-ignores-retention.md): A backfill filled a disk that was sized for the retention
- [backfill-slow-link](bug-backfill-slow-link.md): A backfill below 2 MiB/s never ended
- [backlog-blocks-pending](bug-backlog-blocks-pending.md): A backlog within the budgets made `pending` time out
- [backlog-delays-recheck](bug-backlog-delays-recheck.md): A backlog of reviewed fleets delays the periodic recheck
- [backlog-drains-at-500-a-second](bug-backlog-drains-at-500-a-second.md): After a long partition, calls timed out beside an idle council
- [backlog-times-leader-on-thousands](bug-backlog-times-leader-on-thousands.md): After a split, a backlog replaced leader after leader
- [backlog-uses-client-cpu](bug-backlog-uses-client-cpu.md): After a long partition, clients spent their CPU on waiting calls, and thousands timed out
- [blocked-credentials-stall-member](bug-blocked-credentials-stall-member.md): A credential process that hung stopped a member's probes and backfill
- [blocked-stderr-freezes-member](bug-blocked-stderr-freezes-member.md): The reader of a log could freeze a member, or end a proxy that had used an approval
- [break-glass-filter-misses-uses](bug-break-glass-filter-misses-uses.md): `--break-glass` omitted the uses of a break-glass approval
- [break-glass-use-attribute](bug-break-glass-use-attribute.md): `break_glass` was always false in a redemption
- [break-loses-lease-exemption](bug-break-loses-lease-exemption.md): A lease blocked the redemption of a `break`
- [broken-link-misstates-fault-margin](bug-broken-link-misstates-fault-margin.md): One broken link made the fault margin wrong
- [browser-tests-race-with-page-timers](bug-browser-tests-race-with-page-timers.md): Two browser tests raced with the page's timers
- [browser-tests-share-deadlines](bug-browser-tests-share-deadlines.md): Browser tests failed on a busy machine
- [byzantine-leaders-exceed-bounds](bug-byzantine-leaders-exceed-bounds.md): Byzantine leaders can delay a request beyond the bounds
- [call-never-retries-failed-member](bug-call-never-retries-failed-member.md): A call never returned to a member that had once failed it
- [call-stays-at-frozen-member-after-overload](bug-call-stays-at-frozen-member-after-overload.md): After an overload, a call stayed at a frozen member for over a second
- [catch-up-deletes-last-copy](bug-catch-up-deletes-last-copy.md): A snapshot start deleted the member's incomplete segment
- [checkpoint-ahead-of-log](bug-checkpoint-ahead-of-log.md): A crash could leave a stored checkpoint that was ahead of the log
- [checkpoint-keeps-foreign-lines](bug-checkpoint-keeps-foreign-lines.md): A faulty member made exported checkpoints unreadable for other verifiers
- [client-dry-run-ignores-id](bug-client-dry-run-ignores-id.md): The Go client's `DryRun` ignored the request's ID
- [client-keeps-silent-connections](bug-client-keeps-silent-connections.md): After a network outage, a client waits for TCP's retransmission
- [client-stalls-after-member-restart](bug-client-stalls-after-member-restart.md): After the quorum returned, a client got no answer to any call
- [client-stays-at-lagging-site](bug-client-stays-at-lagging-site.md): A gateway tried each member of a site that forwarded late
- [clock-step-admits-forged-blocks](bug-clock-step-admits-forged-blocks.md): A clock step made members that had missed a rotation store forged blocks
- [clock-step-blocks-reviews](bug-clock-step-blocks-reviews.md): A step of the members' wall clocks blocked every uncertified read
- [closed-api-blocks-missed-rotation](bug-closed-api-blocks-missed-rotation.md): A member that missed a rotation cannot follow it without its peers' API ports
- [compressed-grpc-call-gets-invalid-header](bug-compressed-grpc-call-gets-invalid-header.md): A compressed gRPC call got an invalid response header
- [console-faults](bug-console-faults.md): The console misstates statuses, and has its secret in the address
- [console-search-omits-unknown-status](bug-console-search-omits-unknown-status.md): The console's search omitted rows whose status it could not read
- [copy-renews-stale-pin](bug-copy-renews-stale-pin.md): The age of a pin is its file's modification time
- [corrected-clock-halts-quorum](bug-corrected-clock-halts-quorum.md): A clock that was wrong at a member's start halted a bare quorum after its correction
- [corrected-clock-ignored-in-upgrade](bug-corrected-clock-ignored-in-upgrade.md): An upgraded member ignores the correction of a fast clock
- [council-update-rollback](bug-council-update-rollback.md): A slow `council update` replaces a later membership with a retired one
- [coverage-not-stated](bug-coverage-not-stated.md): Search, report and export from the members did not state their coverage
- [crash-trials-overload-race-detector](bug-crash-trials-overload-race-detector.md): `TestCrashPoints` timed out under the race detector on 2 cores
- [curl-recipe-fails-after-changes](bug-curl-recipe-fails-after-changes.md): The proxy's `curl` recipe failed after 21 membership changes
- [cursor-beyond-rolled-back-log](bug-cursor-beyond-rolled-back-log.md): A resumed replay verified a log that had been rolled back
- [cursor-stores-forged-header](bug-cursor-stores-forged-header.md): A forged header in a cursor kept an export or a replay from resuming
- [damaged-checkpoint-served](bug-damaged-checkpoint-served.md): A member served a stored checkpoint with a damaged line
- [damaged-footer-loses-evicted-segment](bug-damaged-footer-loses-evicted-segment.md): An evicted object with a damaged footer was unreadable, although its frames were intact
- [damaged-source-serves-nothing](bug-damaged-source-serves-nothing.md): One damaged frame in `active`, or one missing segment, made a whole source unreadable
- [delayed-member-confirms-retired-keys](bug-delayed-member-confirms-retired-keys.md): A delayed member with a stepped clock confirmed a retired membership
- [deleted-keys-not-restored](bug-deleted-keys-not-restored.md): A running member did not restore its keys if their directory was deleted or a rotation reused their names
- [denial-cause-dropped](bug-denial-cause-dropped.md): The cause of a denial was dropped after 3 s
- [denial-triggers-approval](bug-denial-triggers-approval.md): `review --deny` made the council approve the request
- [descriptor-limit-stops-member](bug-descriptor-limit-stops-member.md): Idle connections used up a member's file descriptors
- [digest-case-evades-policy](bug-digest-case-evades-policy.md): A digest in upper case evaded a `forbid` on that file
- [distant-damage-blocks-monitor-and-tiles](bug-distant-damage-blocks-monitor-and-tiles.md): A damaged frame stopped the monitor and a resumed tile export
- [distant-damage-blocks-resumed-export](bug-distant-damage-blocks-resumed-export.md): A damaged frame before its range stopped an export from resuming
- [doctor-dir-stale-membership](bug-doctor-dir-stale-membership.md): `doctor --dir` checked a member against the genesis membership
- [dry-run-accepts-expired-id](bug-dry-run-accepts-expired-id.md): A dry run predicted a decision for an ID that the council refuses
- [dry-run-ignores-logged-id](bug-dry-run-ignores-logged-id.md): `request --dry-run --id` ignored the request that the ID already named
- [duplicate-member-address](bug-duplicate-member-address.md): Two members can be given one address
- [echo-names-flooding-leader](bug-echo-names-flooding-leader.md): Honest members echoed a complaint that named a flooding member as the next leader
- [empty-object-is-never-replaced](bug-empty-object-is-never-replaced.md): An archived object of 0 bytes was never replaced
- [eviction-accepts-invalid-qc](bug-eviction-accepts-invalid-qc.md): Eviction accepted an archived copy whose QCs were invalid
- [eviction-accepts-wrong-index](bug-eviction-accepts-wrong-index.md): Eviction accepted an archived copy whose index was wrong
- [evidence-after-rotation](bug-evidence-after-rotation.md): A key rotation kept a valid proof out of the log
- [evidence-request-denied-by-own-copy](bug-evidence-request-denied-by-own-copy.md): The first submission of evidence was sometimes denied as a repeat
- [excluded-approver-cannot-withdraw](bug-excluded-approver-cannot-withdraw.md): An approver who was excluded for a while could not withdraw
- [excluded-approver-reads-approval](bug-excluded-approver-reads-approval.md): `GetHistory` gave an excluded approver the approval's certificate
- [exec-drops-parameter](bug-exec-drops-parameter.md): `exec` ran its command without an approved parameter that contained NUL
- [exec-erases-parameter-type](bug-exec-erases-parameter-type.md): A string evaded a rule on a boolean or an integer
- [exec-group-signal-twice](bug-exec-group-signal-twice.md): A signal to the process group reaches the command of `exec` twice
- [exec-interrupt-kills-cleanup](bug-exec-interrupt-kills-cleanup.md): One Ctrl-C sent the command of `exec` both SIGINT and SIGTERM
- [exec-refuses-startable-command](bug-exec-refuses-startable-command.md): `exec` refused commands that the system can start
- [exec-relative-copy-path](bug-exec-relative-copy-path.md): `exec` named the copy of a file by a relative path
- [exec-resets-ignored-sigint](bug-exec-resets-ignored-sigint.md): `exec` let an ignored SIGINT end its command
- [exec-signal-exit-code](bug-exec-signal-exit-code.md): `exec` reported a killed command as one that never ran
- [exec-signal-leaves-copies](bug-exec-signal-leaves-copies.md): SIGHUP or SIGQUIT during the redemption left the file copies of `exec`
- [exec-signal-test-races-start](bug-exec-signal-test-races-start.md): A test of `exec`'s signals failed at random
- [exec-unstartable-forms](bug-exec-unstartable-forms.md): `exec` still uses an approval for some commands that cannot start
- [exec-unstartable-script](bug-exec-unstartable-script.md): `exec` and `proxy` redeemed approvals for a command or service that could not start
- [exec-without-path-wastes-approval](bug-exec-without-path-wastes-approval.md): Without `PATH`, `exec` used an approval for a missing interpreter
- [expect-file-forms](bug-expect-file-forms.md): `--expect-file` gave the command no copy for a key such as `image-sha256`
- [expiry-reported-before-the-log](bug-expiry-reported-before-the-log.md): An approval was reported as expired, and then redeemed
- [export-resume-omits-entries](bug-export-resume-omits-entries.md): Searches and exports omitted refused reviews and cancellations
- [failed-checkpoint-write-is-ignored](bug-failed-checkpoint-write-is-ignored.md): A member kept running after a failed fsync of `data/`
- [failed-repair-hides-intact-frames](bug-failed-repair-hides-intact-frames.md): A failed repair hid a mirror's intact frames
- [false-readiness-hides-lost-quorum](bug-false-readiness-hides-lost-quorum.md): One member's false readiness suppressed `BulwarkQuorumLost`
- [fast-clock-counts-as-ready](bug-fast-clock-counts-as-ready.md): A member whose clock was 3 to 5 s ahead was ready but could not vote
- [fast-clock-two-approvals](bug-fast-clock-two-approvals.md): One `Submit` signed two requests when the local clock was over 5 minutes ahead
- [faulty-member-delays-every-read](bug-faulty-member-delays-every-read.md): One slow or frozen member delayed every read of an audit
- [faulty-member-exhausts-memory](bug-faulty-member-exhausts-memory.md): A response of 3 MB made an auditor allocate 7 GiB
- [fetch-waits-for-inflated-timeout](bug-fetch-waits-for-inflated-timeout.md): A new leader waited too long for a withheld block
- [filtered-resource-blocks-notifier](bug-filtered-resource-blocks-notifier.md): A resource name that a content filter refused blocked all later events
- [first-name-server-down](bug-first-name-server-down.md): While the first name server was down, no client reached the council
- [first-release-counts-partition-twice](bug-first-release-counts-partition-twice.md): A partitioned member of the first release counted as two faults
- [first-release-hides-broken-link](bug-first-release-hides-broken-link.md): A broken link between members of the first release was not counted
- [first-release-timeout-hides-cause](bug-first-release-timeout-hides-cause.md): `get` and `review` timed out on members of the first release, with no cause
- [first-request-ignores-site](bug-first-request-ignores-site.md): A new client often sent its first request to another site than `--site`
- [flag-before-command-hides-it](bug-flag-before-command-hides-it.md): A boolean flag before a command's name hid the command
- [fleet-from-previous-release](bug-fleet-from-previous-release.md): Approvals from rules version 2 outlived their reviewers' keys
- [fleet-reviews-never-count](bug-fleet-reviews-never-count.md): A fleet with all its approvals stayed pending
- [fleet-revoke-says-revoked](bug-fleet-revoke-says-revoked.md): `revoke` of a fleet that had run said that it was revoked
- [fleet-third-review-refused](bug-fleet-third-review-refused.md): A pending fleet could not get its third review
- [fleet-unreadable-by-partial-revoker](bug-fleet-unreadable-by-partial-revoker.md): A manager could not fetch a fleet of which they could revoke only a part
- [flooding-members-double-the-p99](bug-flooding-members-double-the-p99.md): Ten flooding members more than double the p99
- [floods-delay-honest-verification](bug-floods-delay-honest-verification.md): Floods kept a leader from verifying honest requests
- [floods-fill-pipeline-before-timed-requests](bug-floods-fill-pipeline-before-timed-requests.md): A correct leader filled its pipeline with floods while its timers ran out
- [following-mirror-hides-staleness](bug-following-mirror-hides-staleness.md): In a log that was ahead, a following mirror hid that it was stale
- [forbidden-reviewer-reads](bug-forbidden-reviewer-reads.md): A principal whom a forbid excluded from a review could read the request and its approval
- [foreign-wal-votes](bug-foreign-wal-votes.md): A member voted from a copy of another member's WAL
- [forged-membership-is-stored](bug-forged-membership-is-stored.md): `council update` stores the first transition that f + 1 addresses report
- [forwards-delay-votes-at-leader](bug-forwards-delay-votes-at-leader.md): Small forwards delayed the votes at a leader that was short of CPU
- [freeze-restores-removed-role](bug-freeze-restores-removed-role.md): During a freeze, a removed role reviewed and the required one could not
- [fsync-stall-panics](bug-fsync-stall-panics.md): A member panicked when its disk returned after a long stall
- [full-disk-leaves-partial-files](bug-full-disk-leaves-partial-files.md): A partial copy of a damaged segment filled the disk
- [future-log-hides-halt](bug-future-log-hides-halt.md): A log that was ahead of the clocks hid a halt and a stale source
- [governance-retry](bug-governance-retry.md): A retry of an accepted `rotate-key`, `put-members` or `remove-members` failed
- [guard-misdescribes-earlier-release](bug-guard-misdescribes-earlier-release.md): The guard told an operator to wait for evictions that had happened
- [guessed-principal](bug-guessed-principal.md): A command that started in an outage took its key's comment as its principal
- [halt-fills-accept-queues](bug-halt-fills-accept-queues.md): A long halt filled the accept queues of paused members
- [halted-council-no-checkpoint](bug-halted-council-no-checkpoint.md): A halted council whose survivors had restarted had no checkpoint
- [halted-log-lacks-certified-entry](bug-halted-log-lacks-certified-entry.md): No command showed the last certified entries of a halted council
- [halted-wal-grows](bug-halted-wal-grows.md): The WAL of a halted member grew without bound
- [import-drops-first-table](bug-import-drops-first-table.md): An import omitted the rows of its first table
- [import-normalizes-names](bug-import-normalizes-names.md): An import changed the bytes of a resource's name
- [import-replaces-leader](bug-import-replaces-leader.md): An import of the documented size replaced correct leaders
- [import-retry-conflicts](bug-import-retry-conflicts.md): The retry of an accepted import conflicted once a row that it left out had changed
- [import-retry-conflicts-with-uploads](bug-import-retry-conflicts-with-uploads.md): The retry of a large import conflicted with its own uploads
- [import-retry-drops-row](bug-import-retry-drops-row.md): The retry of a large import dropped a row
- [import-revoked-row](bug-import-revoked-row.md): The unchanged row of a revoked principal got a whole import denied
- [import-skips-multiline-row](bug-import-skips-multiline-row.md): An import dropped a row above its header that had a multi-line cell
- [import-skips-rows-above-header](bug-import-skips-rows-above-header.md): An import dropped the rows above its header
- [import-takes-row-for-header](bug-import-takes-row-for-header.md): An import took a row for its header
- [import-timeout-names-upload](bug-import-timeout-names-upload.md): The timeout of a large proposal named the ID of an uploaded part
- [inspect-ignores-later-checkpoint](bug-inspect-ignores-later-checkpoint.md): `member inspect` did not report a log that ended before the disk's checkpoint or membership change
- [inspect-truncates-log](bug-inspect-truncates-log.md): `member inspect` and `council successor` wrote to a survivor's disk
- [invalid-approval-leaves-pin](bug-invalid-approval-leaves-pin.md): A device did not store a membership change that an invalid approval revealed
- [invisible-character-in-diff](bug-invisible-character-in-diff.md): An invisible character disabled a `forbid`, and the reviewer's diff did not show it
- [jitter-prevents-handover](bug-jitter-prevents-handover.md): Jitter counted as a shortage of CPU
- [keygen-leaves-incomplete-pair](bug-keygen-leaves-incomplete-pair.md): A failed `keygen` left a file that blocked the next run
- [keygen-refuses-lost-and-found](bug-keygen-refuses-lost-and-found.md): `member keygen` refused a newly mounted disk
- [lab-counts-handover-of-shutdown](bug-lab-counts-handover-of-shutdown.md): The lab counted its own shutdown as a view change
- [lab-stale-disk-not-stale](bug-lab-stale-disk-not-stale.md): On a slow machine, the lab's `stale_disk` restored a disk that was not stale
- [large-change-record-overwritten](bug-large-change-record-overwritten.md): A large change set could leave an older proposal valid
- [large-dry-run-accepts-denied-change](bug-large-dry-run-accepts-denied-change.md): The dry run of a change set over 30 KiB exited 0 without being evaluated
- [large-state-file](bug-large-state-file.md): A huge file in place of a state file crashed the commands
- [later-change-alters-old-fleet](bug-later-change-alters-old-fleet.md): A later change altered who counted as a reviewer of an old fleet
- [leading-flag-selects-other-command](bug-leading-flag-selects-other-command.md): A boolean flag before `audit verify` selected `verify`
- [lease-blocking-reason](bug-lease-blocking-reason.md): Leases blocked the redemption of a freeze, and `get` missed them for a fleet
- [light-clients-amplify-start-of-overload](bug-light-clients-amplify-start-of-overload.md): Light clients send four submissions a request at the start of an overload
- [light-clients-collapse-beside-liars](bug-light-clients-collapse-beside-liars.md): A thousand light clients could keep a slow council slow
- [light-clients-wait-after-mute-leaders](bug-light-clients-wait-after-mute-leaders.md): After ten mute leaders, light clients wait beyond the bound
- [list-events-signature-changed](bug-list-events-signature-changed.md): `Client.ListEvents` no longer had its released signature
- [load-replaces-leader-short-of-cpu](bug-load-replaces-leader-short-of-cpu.md): Load replaces a correct leader that is short of CPU
- [lock-file-reader-expires-pin](bug-lock-file-reader-expires-pin.md): Any local user could make a device's `council.json` expire
- [log-lead-ends-wait-in-outage](bug-log-lead-ends-wait-in-outage.md): In a log that was ahead, an outage ended `--wait`
- [log-time-runbook-halts-council](bug-log-time-runbook-halts-council.md): Restarting members in turn after correcting their clocks halted the council
- [long-wal-replay-livelock](bug-long-wal-replay-livelock.md): A council halted for good if the replay of its WALs took over a second
- [lost-archive-counts-as-whole-log](bug-lost-archive-counts-as-whole-log.md): A member whose archive was gone counted as a whole log
- [lost-disk-forgets-membership](bug-lost-disk-forgets-membership.md): A member that loses `data/` falls back to the membership of its set-up
- [lost-frame-blocks-retired-entries](bug-lost-frame-blocks-retired-entries.md): One damaged frame made a survivor's entries under retired keys unreadable
- [lost-object-not-uploaded-again](bug-lost-object-not-uploaded-again.md): An object that a read found missing was not uploaded again
- [lost-segment-blocks-backfill](bug-lost-segment-blocks-backfill.md): One segment that no peer had blocked the backfill of all older ones
- [lost-segments-block-repairs](bug-lost-segments-block-repairs.md): Gaps that nobody could repair blocked the others, and a shutdown
- [lost-tail-blocks-member-log](bug-lost-tail-blocks-member-log.md): A lost tail made a member's log unreadable
- [manifest-read-error-discards-tail](bug-manifest-read-error-discards-tail.md): A failed read of `mirror.json` discarded the mirror's last frame
- [many-transitions-stall-exec](bug-many-transitions-stall-exec.md): After many membership changes, `exec` times out and wastes its approval
- [member-inspect-hides-losses](bug-member-inspect-hides-losses.md): `member inspect` hid a damaged WAL and gaps, and refused a survivor without keys
- [members-recover-slowly-from-floods](bug-members-recover-slowly-from-floods.md): On slow hosts, members need over 3 s to recover from a flood
- [merged-streams-damage-certificate](bug-merged-streams-damage-certificate.md): `--out /dev/stdout >FILE 2>&1` exited 0 with a damaged certificate
- [merged-streams-damage-checked-proof](bug-merged-streams-damage-checked-proof.md): `audit check --out - 2>&1` mixed its report into the proof
- [merged-streams-damage-export](bug-merged-streams-damage-export.md): `audit export --out - 2>&1` mixed a message into the export
- [message-element-amplification](bug-message-element-amplification.md): Messages of empty elements exhausted members and clients
- [mirror-blames-honest-member](bug-mirror-blames-honest-member.md): A faulty member stopped a mirror, and an honest one was named
- [mirror-checkpoint-regresses](bug-mirror-checkpoint-regresses.md): An update replaced a mirror's checkpoint with an older one
- [mirror-deletes-verified-entries](bug-mirror-deletes-verified-entries.md): A forged continuation made a mirror delete verified entries
- [mirror-never-reuses-kept-frames](bug-mirror-never-reuses-kept-frames.md): A mirror's repair did not use its own intact frames
- [mirror-read-error-truncates-active](bug-mirror-read-error-truncates-active.md): A read error made `audit mirror` truncate its active file
- [mirror-repair-discards-active](bug-mirror-repair-discards-active.md): The repair of a mirror's last sealed segment discarded its intact `active`
- [mirror-repair-keeps-forged-frames](bug-mirror-repair-keeps-forged-frames.md): One forged answer during a repair left a mirror unrepairable
- [mirror-stops-at-lost-last-segment](bug-mirror-stops-at-lost-last-segment.md): A mirror stopped growing if no source had its last sealed segment
- [mirror-stores-frames-without-qc](bug-mirror-stores-frames-without-qc.md): A faulty member made a mirror unreadable by leaving out QCs
- [mirror-trusts-own-digests](bug-mirror-trusts-own-digests.md): `audit mirror` passed a tampered mirror
- [mirror-unreadable-during-update](bug-mirror-unreadable-during-update.md): After a membership change, an update made the whole mirror unreadable
- [mirror-without-manifest-is-unreadable](bug-mirror-without-manifest-is-unreadable.md): A mirror without its manifest was unreadable as a whole
- [mirror-without-manifest-overwritten](bug-mirror-without-manifest-overwritten.md): `audit mirror` truncated another council's mirror whose manifest was damaged
- [misspelled-annotation-installed](bug-misspelled-annotation-installed.md): A misspelled `@reviewers` was installed in silence
- [mixed-old-fleet-ignores-reviewer](bug-mixed-old-fleet-ignores-reviewer.md): Part of a fleet of rules version 2 outlived its suspended reviewer
- [monitor-state-unverified](bug-monitor-state-unverified.md): A flipped bit in the monitor's state accused an honest council
- [named-read-skips-voted-blocks](bug-named-read-skips-voted-blocks.md): `principals NAME` showed the state before a certified change
- [nearly-late-leader-stays](bug-nearly-late-leader-stays.md): A leader that is always nearly late stays, and exceeds its p99
- [new-id-ignores-log-time](bug-new-id-ignores-log-time.md): The council refused every ID from `new-id` in a log that was ahead
- [new-mirror-hides-staleness](bug-new-mirror-hides-staleness.md): In a log that was ahead, a new copy of a stale source passed as current
- [new-monitor-misses-halt](bug-new-monitor-misses-halt.md): A new audit missed a halt once the clock had reached the last block
- [new-requests-starve-recheck](bug-new-requests-starve-recheck.md): New requests kept the periodic recheck from returning to older ones
- [nine-principals-block-break-glass](bug-nine-principals-block-break-glass.md): Nine principals denied break-glass for an hour
- [notifier-loses-auditor-role](bug-notifier-loses-auditor-role.md): A notifier that lost a role dropped events in silence
- [notifier-stopped-lacks-principal](bug-notifier-stopped-lacks-principal.md): `notifier.stopped` named the principal `(unknown)`
- [notify-dead-connection](bug-notify-dead-connection.md): `notify` retried on a dead HTTP/2 connection
- [notify-mattermost-type](bug-notify-mattermost-type.md): Mattermost refused every message of `notify`
- [notify-never-starts](bug-notify-never-starts.md): `notify` never started beside a large backlog of reviews
- [notify-replaces-lost-secret](bug-notify-replaces-lost-secret.md): `notify` replaced a lost secret in silence
- [notify-retry-after-date](bug-notify-retry-after-date.md): `notify` ignored a date in `Retry-After`
- [notify-stop-conditions](bug-notify-stop-conditions.md): `notify` stopped without need, or without posting it
- [null-error-detail-panics-clients](bug-null-error-detail-panics-clients.md): An error of 40 bytes from one member crashed every client
- [offline-member-stores-forged-log](bug-offline-member-stores-forged-log.md): A member that missed a rotation takes blocks and transitions from one peer
- [old-pending-entries-stall-listing](bug-old-pending-entries-stall-listing.md): One faulty member made `pending` time out
- [old-pin-misleads-tools](bug-old-pin-misleads-tools.md): With an old `council.json`, three commands blamed the council or a proof
- [older-source-deletes-kept-frames](bug-older-source-deletes-kept-frames.md): An update from an older source deleted a mirror's preserved frames
- [one-principal-hides-spare-capacity](bug-one-principal-hides-spare-capacity.md): One shed principal stopped the copies of everyone's withheld calls
- [out-standard-output](bug-out-standard-output.md): The report overwrote a certificate on standard output
- [out-world-readable](bug-out-world-readable.md): `--out` made a certificate readable by all users, and could leave a linked file half written
- [outage-doubles-timeouts](bug-outage-doubles-timeouts.md): Views that failed during an outage doubled a Byzantine leader's deadline
- [oversized-attribute-hidden-in-diff](bug-oversized-attribute-hidden-in-diff.md): An attribute of over 32 KiB was shown as `{}`, and then broke the listings
- [own-key-rotation-wait-fails](bug-own-key-rotation-wait-fails.md): `rotate-key --wait` of one's own key exited 4 although it was accepted
- [pam-recipe](bug-pam-recipe.md): The PAM recipe refused logins without recording why
- [pam-stalled-syslog](bug-pam-stalled-syslog.md): A stalled syslog blocked a login whose approval was used
- [parquet-fleet-amplification](bug-parquet-fleet-amplification.md): One denied request added 9 MB to every Parquet export
- [partial-segment-is-downloaded-repeatedly](bug-partial-segment-is-downloaded-repeatedly.md): Members downloaded a partial segment at every retry
- [partitioned-members-hide-evidence](bug-partitioned-members-hide-evidence.md): Members that were cut off reported no conviction, and old roles
- [pause-collapses-throughput](bug-pause-collapses-throughput.md): One pause during a verification left the council under 200 requests/s
- [pending-lacks-blocking-reason](bug-pending-lacks-blocking-reason.md): `get` had no `blocking_reason` for a request that the next approval denied
- [policy-at-decision-time](bug-policy-at-decision-time.md): The guide's recipe showed the wrong policy for a request in the block of a policy change
- [policy-check-gaps](bug-policy-check-gaps.md): `policy check` missed a principal in a condition, and its cases disagreed with the council
- [policy-check-misses-attribute-in-set](bug-policy-check-misses-attribute-in-set.md): `policy check` missed an attribute in a set literal
- [policy-check-misses-frozen-type](bug-policy-check-misses-frozen-type.md): `policy check` accepts `resource.frozen == "true"`
- [policy-check-misses-set-and-time-types](bug-policy-check-misses-set-and-time-types.md): `policy check` missed type mismatches in sets and times
- [policy-check-misses-types](bug-policy-check-misses-types.md): `policy check` missed comparisons of different types
- [policy-check-refuses-mixed-set](bug-policy-check-refuses-mixed-set.md): `policy check` refused a satisfiable test of a set literal
- [policy-saved-in-nfd](bug-policy-saved-in-nfd.md): A policy saved in NFD forbade nothing
- [proof-lost-in-restart](bug-proof-lost-in-restart.md): A restart lost a proof of equivocation that was not yet logged
- [prove-fails-on-restarted-survivors](bug-prove-fails-on-restarted-survivors.md): `audit prove` exited 4 once the survivors of a halted council had restarted
- [proxy-403-for-used-approval](bug-proxy-403-for-used-approval.md): The proxy called a used approval unused once it had expired
- [proxy-403-uses-fleet](bug-proxy-403-uses-fleet.md): The proxy answered 403 for a valid fleet approval, and redeemed it
- [proxy-early-response-loses-tail](bug-proxy-early-response-loses-tail.md): `proxy` reports success while the end of an upload is unsent
- [proxy-early-response-truncates-upload](bug-proxy-early-response-truncates-upload.md): The proxy cut an upload short when the service answered before reading it
- [proxy-reconnect-wastes-approval](bug-proxy-reconnect-wastes-approval.md): `proxy` can use an approval and then fail to reconnect
- [proxy-restart-truncates-upload](bug-proxy-restart-truncates-upload.md): SIGTERM ended the proxy in the middle of a redeemed call
- [proxy-reverifies-membership-history](bug-proxy-reverifies-membership-history.md): After many membership changes, a burst through `proxy` used approvals and ran nothing
- [proxy-rewrites-https-redirect](bug-proxy-rewrites-https-redirect.md): `proxy` turned a redirect to HTTPS into a redirect to itself
- [proxy-stalled-upstream](bug-proxy-stalled-upstream.md): The proxy waited forever for a silent service
- [proxy-timeout-while-reading](bug-proxy-timeout-while-reading.md): `proxy` answers 504 while a slow service still reads
- [proxy-upgrade-header-wastes-approval](bug-proxy-upgrade-header-wastes-approval.md): An invalid `Upgrade` header used up an approval
- [proxy-upstream-redirect](bug-proxy-upstream-redirect.md): The proxy relayed a `Location` with the service's private address
- [proxy-upstream-status](bug-proxy-upstream-status.md): A service's 404 or 429 looked like the proxy's own, which leave the approval unused
- [proxy-writes-to-closed-connection](bug-proxy-writes-to-closed-connection.md): The proxy wrote to a connection that the service had closed
- [put-members-refuses-earlier-rotation](bug-put-members-refuses-earlier-rotation.md): `put-members` refused a key rotation of members of an earlier release
- [quorum-alert-while-committing](bug-quorum-alert-while-committing.md): `BulwarkQuorumLost` fired while the council committed
- [race-detector-crash](bug-race-detector-crash.md): The client's tests crashed under the race detector
- [reads-stay-at-frozen-member](bug-reads-stay-at-frozen-member.md): A burst of reads stayed at frozen members, so the proxy used up approvals and forwarded nothing
- [rebroadcasts-sustain-an-overload](bug-rebroadcasts-sustain-an-overload.md): Rebroadcasts kept an overloaded leader below saturation
- [recheck-counts-former-reviewer](bug-recheck-counts-former-reviewer.md): A request was approved although its only approval no longer counted
- [recheck-denies-blocked-request](bug-recheck-denies-blocked-request.md): A governance change denied a fully reviewed request that a lease or a quota blocked
- [reconnections-exceed-unsigned-budget](bug-reconnections-exceed-unsigned-budget.md): Unauthenticated reconnections can take 1.6 cores of a member
- [refused-fleet-use-misstates-target](bug-refused-fleet-use-misstates-target.md): An audit took a refused fleet use's claim for the cited request
- [refused-object-counts-as-whole](bug-refused-object-counts-as-whole.md): An evicted segment whose object was refused counted as part of a whole log
- [refused-request-is-approved](bug-refused-request-is-approved.md): Honest members approved a request that the client had reported as refused
- [rejoin-beside-slow-disk-stalls](bug-rejoin-beside-slow-disk-stalls.md): A member that returned with an empty disk stalled a council that needed a slow voter
- [removal-trusts-unverified-object](bug-removal-trusts-unverified-object.md): A removal trusted archive objects that nobody had verified
- [removed-leader-panics-client](bug-removed-leader-panics-client.md): Removing the leader could crash a program that uses the client
- [removed-member-tls-panic](bug-removed-member-tls-panic.md): A removed member panics in a TLS handshake without a server name
- [removed-role-denies](bug-removed-role-denies.md): A role that the policy no longer named could deny a request
- [replace-same-address-halts](bug-replace-same-address-halts.md): `put-members` counted a new machine as a voter if it reused an address
- [replaced-leader-returns-through-lower-view](bug-replaced-leader-returns-through-lower-view.md): A replaced leader returned through a lower view after a seal
- [replacement-ignores-broken-link](bug-replacement-ignores-broken-link.md): A replacement beside one broken link halted the council
- [replacement-loses-history](bug-replacement-loses-history.md): Replacing members in turn lost the log's history while every check passed
- [replay-retry-passes-damaged-mirror](bug-replay-retry-passes-damaged-mirror.md): A replay that had failed on a damaged mirror passed when it was repeated
- [replay-slow-link](bug-replay-slow-link.md): Parallel chunks made a replay fail on a slow link
- [report-differs-from-get](bug-report-differs-from-get.md): `audit report` did not say whose reviews decided a request
- [report-index-range](bug-report-index-range.md): `report --from` omitted earlier requests that the range acts on
- [report-memory](bug-report-memory.md): `audit report` holds every unused approval in memory
- [report-trusts-forged-times](bug-report-trusts-forged-times.md): Forged block times ended a report early
- [requester-role-forbid-never-applies](bug-requester-role-forbid-never-applies.md): A forbid on redemptions that tested the requester's role never applied
- [restart-forgets-damage](bug-restart-forgets-damage.md): A restart made a damaged log count as whole
- [restored-disk-convicts-honest-member](bug-restored-disk-convicts-honest-member.md): A leader that was restored from a recent backup proposed twice and was convicted
- [retired-keys-hide-rollback](bug-retired-keys-hide-rollback.md): Recovery replies under retired transport keys hid a rollback
- [retired-keys-redeem-twice](bug-retired-keys-redeem-twice.md): One member with retired keys decides for a client that has an old council.json
- [retired-keys-stop-complaints](bug-retired-keys-stop-complaints.md): Heartbeats under retired transport keys stopped a member's complaints until its restart
- [retry-reports-stale-pending](bug-retry-reports-stale-pending.md): A retry reported a decided request as pending
- [returning-member-leaves-quorum-halted](bug-returning-member-leaves-quorum-halted.md): A member that missed two replacements left a connected quorum halted
- [review-membership-halts](bug-review-membership-halts.md): A disk failure between a membership proposal and its review halted the council for good
- [review-progress-wrong](bug-review-progress-wrong.md): `get` misreported the counted reviews and a fleet's remaining reviewers
- [reviewed-request-expires](bug-reviewed-request-expires.md): A request with all its reviews was denied as `review_expired`
- [reviewed-request-expires-after-freeze](bug-reviewed-request-expires-after-freeze.md): A request with enough reviews was never examined again
- [revoked-auditor-reads-restoring-member](bug-revoked-auditor-reads-restoring-member.md): A read was authorized in a state that was older than its entries
- [revoked-key-denies-new-requests](bug-revoked-key-denies-new-requests.md): A faulty member with a revoked key had its owner's requests denied
- [revoked-key-reads-entries](bug-revoked-key-reads-entries.md): A revoked key obtained its principal's certificates by submitting their IDs
- [revoked-proxy-answers-unavailable](bug-revoked-proxy-answers-unavailable.md): A proxy with a revoked key answered 503
- [rotate-as-root-halts](bug-rotate-as-root-halts.md): `member rotate` as root wrote keys that the member could not read
- [rotation-clears-conviction](bug-rotation-clears-conviction.md): A key rotation cleared the conviction of a machine
- [rotation-deletes-live-keys](bug-rotation-deletes-live-keys.md): The key rotation runbook deleted the keys in force if the proposal had not taken effect
- [rotation-of-suspended-key-unprotected](bug-rotation-of-suspended-key-unprotected.md): `resume` reactivated a key whose revocation was pending
- [s3-transient-400](bug-s3-transient-400.md): An audit gave up on transient S3 errors with status 400
- [scan-accuses-members-after-rotation](bug-scan-accuses-members-after-rotation.md): A scan that outlasted a key rotation accused every member
- [scrub-documented-for-all-files](bug-scrub-documented-for-all-files.md): The manual said that the scrub reads all local files
- [search-misses-fleet-counts](bug-search-misses-fleet-counts.md): The console's search missed a fleet by the counts in its row
- [search-omits-readable-entries](bug-search-omits-readable-entries.md): `Search` omitted entries that its reader could fetch
- [search-trusts-forged-heights](bug-search-trusts-forged-heights.md): Forged heights hid a whole range from a search
- [second-member-init-forks](bug-second-member-init-forks.md): A second `member init` on restored keys created a second voting state
- [second-rejoin](bug-second-rejoin.md): An observer sometimes rejoined twice
- [seeds-miss-planted-recovery-bug](bug-seeds-miss-planted-recovery-bug.md): The default seeds caught a planted bug only by luck
- [set-rules-after-upgrade](bug-set-rules-after-upgrade.md): `set-rules` was denied just after an upgrade
- [shed-backlog-stalls-on-refusals](bug-shed-backlog-stalls-on-refusals.md): A shed backlog stalled once the council refused its requests
- [shedding-refuses-decided-request](bug-shedding-refuses-decided-request.md): The retry of a decided request waited for the end of its principal's backlog
- [short-catch-up-blocked-by-gap](bug-short-catch-up-blocked-by-gap.md): A member stayed `syncing` while one old segment was unavailable
- [shrink-loses-last-blocks](bug-shrink-loses-last-blocks.md): A shrunk council halted if only removed members held the last blocks
- [simulator-tests-retain-memory](bug-simulator-tests-retain-memory.md): The simulator's tests needed over 11 GB of memory
- [slow-leader-clock-blocks-reads](bug-slow-leader-clock-blocks-reads.md): A leader whose clock was almost 3 s slow blocked every uncertified read
- [slow-leader-counts-as-unreachable](bug-slow-leader-counts-as-unreachable.md): A leader that was short of CPU counted as unreachable
- [slow-link-leaves-audit-unconfirmed](bug-slow-link-leaves-audit-unconfirmed.md): Over a slow link, an audit called a rotated membership unconfirmed
- [slow-recovery-from-overload](bug-slow-recovery-from-overload.md): Latency was not normal 3 s after an overload
- [slow-start-clock-admits-forged-blocks](bug-slow-start-clock-admits-forged-blocks.md): A member that started with a slow clock stored forged blocks
- [small-clock-steps-move-log-time](bug-small-clock-steps-move-log-time.md): Repeated small steps of the wall clocks moved the log's time without a bound
- [small-proposal-hides-slow-machines](bug-small-proposal-hides-slow-machines.md): A proposal of one change kept the timeouts short on slow machines
- [snapshot-start-abandoned](bug-snapshot-start-abandoned.md): A member that got no snapshot once never asked again
- [source-ignores-partial-segment](bug-source-ignores-partial-segment.md): `--source` ignored a member's partial segment
- [stale-member-confirms-retired-keys](bug-stale-member-confirms-retired-keys.md): f faulty members and one stale member confirm a retired membership
- [stall-hides-spare-capacity](bug-stall-hides-spare-capacity.md): After a short stall, withheld calls waited 2 s
- [stalled-disk-reported-voting](bug-stalled-disk-reported-voting.md): Health checks counted members that could not vote, and called a halted council ready
- [stalled-peers-delay-snapshot-start](bug-stalled-peers-delay-snapshot-start.md): Peers that waited for a stalled archive delayed a snapshot start by minutes
- [starting-member-reports-observer](bug-starting-member-reports-observer.md): A healthy council could say at its start that it was halted
- [status-advises-needless-successor](bug-status-advises-needless-successor.md): `status` advised a successor for a council that could resume
- [status-false-lost-quorum](bug-status-false-lost-quorum.md): `status` showed every member as unreachable beside one silent member and an old `council.json`
- [stopping-member-answers-empty-200](bug-stopping-member-answers-empty-200.md): A stopping member answered waiting calls with an empty status 200
- [submitted-proof-not-stored](bug-submitted-proof-not-stored.md): A member did not store a proof that a client submitted to it
- [successor-accepts-retired-key](bug-successor-accepts-retired-key.md): `council successor` admits a key of its predecessor
- [successor-genesis-too-large](bug-successor-genesis-too-large.md): A council with a genesis above 28 MiB was assembled, and could not start
- [successor-ignores-damaged-wal](bug-successor-ignores-damaged-wal.md): `council successor` ignored a damaged WAL, and undid a certified suspension
- [successor-needs-snapshot](bug-successor-needs-snapshot.md): A successor could not be built from a long log with a damaged snapshot
- [sudo-timestamp-overridden](bug-sudo-timestamp-overridden.md): One approval could serve several calls of `sudo`
- [survivor-log-exports-no-tiles](bug-survivor-log-exports-no-tiles.md): A survivor's log could not be exported as tiles
- [survivor-refusal-hides-status](bug-survivor-refusal-hides-status.md): One member's refusal replaced the status table
- [survivor-without-state-is-unreadable](bug-survivor-without-state-is-unreadable.md): No command read the log of a survivor that could not rebuild its state
- [suspended-key-starves-active-key](bug-suspended-key-starves-active-key.md): A suspended key used up its owner's share, and other signers' denials
- [sweeps-block-client](bug-sweeps-block-client.md): A client's scans of its calls block it beyond their timeouts
- [switch-approves-denied-request](bug-switch-approves-denied-request.md): A refusal advised a denial after the switch that approves the request
- [tile-export-does-not-repair](bug-tile-export-does-not-repair.md): A tile export does not repair a bundle and its tile that changed together
- [timed-requests-wait-behind-verification](bug-timed-requests-wait-behind-verification.md): A leader verified its backlog before the timed requests
- [title-row-taken-for-header](bug-title-row-taken-for-header.md): An import took a title row for the header
- [transient-read-error-truncates-log](bug-transient-read-error-truncates-log.md): Start-up discarded the intact frames after damage or a read error in the active segment
- [truncated-object-counts-as-whole](bug-truncated-object-counts-as-whole.md): A truncated or deleted object counted as part of a whole log
- [truncated-segment-counts-as-whole](bug-truncated-segment-counts-as-whole.md): A truncated segment counted as whole until the scrub reached it
- [two-repairs-discard-progress](bug-two-repairs-discard-progress.md): Two repairs discarded each other's progress
- [typed-column-hides-delimiter](bug-typed-column-hides-delimiter.md): A typed first column hid a CSV file's delimiter
- [unconfirmed-pin-wastes-approval](bug-unconfirmed-pin-wastes-approval.md): A device that could not confirm its membership still redeemed approvals
- [unlisted-reviewer-suspension-ignored](bug-unlisted-reviewer-suspension-ignored.md): An approval outlived the suspension of a reviewer whom its decision omitted
- [unopenable-segment-counts-as-whole](bug-unopenable-segment-counts-as-whole.md): A segment that could not be opened counted as part of a whole log
- [unorderable-fleet-view-changes](bug-unorderable-fleet-view-changes.md): One fleet request replaced correct leaders for five minutes
- [unreadable-file-crash-loop](bug-unreadable-file-crash-loop.md): An unreadable sector made a member exit at every start
- [unreviewed-fleet-blocked-after-upgrade](bug-unreviewed-fleet-blocked-after-upgrade.md): An unrelated suspension could block an unreviewed fleet of rules version 3
- [unused-list-not-accepted](bug-unused-list-not-accepted.md): `--resources-file` refused the output of `get --unused`
- [update-leaves-previous-pin-stale](bug-update-leaves-previous-pin-stale.md): `council update` did not renew the pin of a released guard
- [upgrade-check-misses-costly-policy](bug-upgrade-check-misses-costly-policy.md): `policy check` passed a policy under which every request was too costly
- [upgrade-makes-pin-stale](bug-upgrade-makes-pin-stale.md): After an upgrade, `stale pin` gave a wrong reason, and the runbook lacked the remedy
- [usage-error-without-json](bug-usage-error-without-json.md): A usage error printed no JSON if the bad flag came before `--json`
- [verifiers-disagree](bug-verifiers-disagree.md): The two verifiers disagree on unusual forms of `council.json`
- [votes-minutes-apart-not-logged](bug-votes-minutes-apart-not-logged.md): Two conflicting votes more than two minutes apart left no proof
- [wait-expired-token](bug-wait-expired-token.md): A read failed as "expired" after its machine had slept
- [wait-misses-decision](bug-wait-misses-decision.md): `Wait` asked only a hung member for 5 s of every 30
- [wait-refused-after-logging](bug-wait-refused-after-logging.md): `--wait` reported the refusal of a read as that of the logged request
- [wait-stale-pending](bug-wait-stale-pending.md): `--wait` repeated its first answer when it could not reach the council
- [wal-lacks-unvoted-blocks](bug-wal-lacks-unvoted-blocks.md): A member's WAL could lack the ancestors of a block that it voted for
- [wal-read-faults](bug-wal-read-faults.md): A restart trusted WAL pages that a failed write had left, and never got past an unreadable WAL
- [withholding-beside-slow-leader](bug-withholding-beside-slow-leader.md): Members that withheld requests beside a slow leader held them for over 4 s
- [wrong-frame-fails-next-source](bug-wrong-frame-fails-next-source.md): A wrong frame from a failed peer made the next peer's backfill fail
