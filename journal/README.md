# Journal

Each entry records one design decision: the problem, the options with their figures, and what failed. An entry describes the code of
its time. [The manual](../README.md) describes today's, and its [glossary](../docs/glossary.md) defines the terms.

Models wrote the code and these entries, and did every review, trial and check that they report; no person took part. *The first release* is
commit `0ca65fc`, *the second release* `27bbcc9`, *the third* `263f522`, *the fourth* `12dbf6b1` and *the fifth* `985428ab`. A commit that an entry names and the history lacks was one of the steps that `cff58809` combines. P1 to P8 are the [promises](../docs/threat-model.md#promises). A *target* is a figure that was set
before the work. A path under `test/cases` names a script that commit `12dbf6b1` has. [open-leads](open-leads.md) lists what is suspected and unresolved.

## Consensus and liveness

- [prior-work](prior-work.md): What the protocol takes from other systems, and where it departs
- [consensus-core](consensus-core.md): The shape of the deterministic core
- [stability](stability.md): The rules by which load replaces no leader, and each version that collapsed
- [slow-leaders](slow-leaders.md): Why load replaced correct leaders on separate machines, and the stages of a failover
- [pacemaker](pacemaker.md): The second release's timeouts and bound, and their defects
- [liveness](liveness.md): Long waits after outages and under overload
- [admission](admission.md): Admission control under floods
- [simulated-hosts](simulated-hosts.md): Making the simulator show a collapse under load
- [real-client-in-simulator](real-client-in-simulator.md): Simulating the real routing and admission, what their copies hid, and why light clients collapse
- [stage-timings](stage-timings.md): Where a member measures the stages of a request, and why only the slowest is logged
- [where-the-time-goes](where-the-time-goes.md): The phases of a request and of a block on separate machines, beside their limits
- [shared-cases](shared-cases.md): The testers' scripts after the fixes
- [overload-limits](overload-limits.md): The origins' limits in an overload
- [slow-origins](slow-origins.md): Calls at a slow member
- [responsive-relays](responsive-relays.md): Responsive relays, and votes without bundles
- [logged-proposal-checks](logged-proposal-checks.md): Members log their check of a proposal
- [inline-limits](inline-limits.md): The limits of the inline path
- [failover-of-light-clients](failover-of-light-clients.md): A lost site and its return, with a thousand light clients
- [cpu-per-entry](cpu-per-entry.md): A follower's work for each entry, with redemptions
- [consensus-goroutine](consensus-goroutine.md): What ends the capacity with redemptions
- [speed-at-full-size](speed-at-full-size.md): The main job at full size
- [query-frames](query-frames.md): Query frames
- [evidence](evidence.md): Finding every equivocation
- [crash-recovery](crash-recovery.md): A halt after a crash during a key rotation
- [restart-fence](restart-fence.md): Why a restored disk causes no second vote
- [retired-keys](retired-keys.md): Why catch-up distrusts retired keys
- [retiring-members](retiring-members.md): Keeping a removed disk until the members have verified the log
- [membership-guards](membership-guards.md): Erasing retired keys, dating a confirmation, convicted addresses and the limit on leaving machines
- [checkpoints](checkpoints.md): Cosigning the log without a log key or a WAL record
- [evidence-under-floods](evidence-under-floods.md): Evidence while the signer floods
- [overdue-inputs](overdue-inputs.md): 
- [cuts-as-evidence](cuts-as-evidence.md): Two cuts convict a leader, and two view changes convict nobody

## Speed

- [baseline](baseline.md): The commit against which gains are measured
- [block-interval](block-interval.md): The block interval and the pipeline's depth
- [vote-routing](vote-routing.md): Site relays against all-to-all votes and a collector
- [signatures](signatures.md): Ed25519 lists against BLS, and batch verification
- [vector-signatures](vector-signatures.md): The batch equation with AVX-512, which is twice as fast and was not chosen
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
- [large-run](large-run.md): The incident on 101 and on 500 machines, and whether a failover becomes a storm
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
- [deletion-limit](deletion-limit.md): One limit that every deletion checks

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
- [proposal-checks](proposal-checks.md): The checks of a proposal in the clients, at admission and in the rules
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
- [request-path](request-path.md): Batches, manifests and cuts, and the options for each
- [shares](shares.md): Floods on the new request path, relayed cuts, and the reminders that overloaded a correct leader
- [attacks-on-the-request-path](attacks-on-the-request-path.md): What the search found in batches, manifests and cuts, and both designs in the simulator
- [load-reports](load-reports.md): Routing by the delay that members report, and why light clients collapsed in an overload
- [copy-timeout](copy-timeout.md): A timeout by which a late call has reached the whole pool, whatever faulty members report or refuse
- [withheld-calls](withheld-calls.md): Why withheld and refused calls waited for seconds, and why their copies overloaded the council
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
- [listing-leases](listing-leases.md): A list of leases that change with every block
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
- [time-step](time-step.md): The council ages approvals by a step of the wall clocks
- [time-discontinuity](time-discontinuity.md): Ending approvals after an outage that nobody measured
- [undecidable-answers](undecidable-answers.md): Wrong answers that no member can tell from right ones
- [source-age](source-age.md): The age of a halted log and of a mirror, and a client's wrong clock

## Testing and layout

- [simulator](simulator.md): The deterministic simulator, and a model's review of consensus
- [adversary-search](adversary-search.md): Searching for attacks on liveness
- [search-of-forged-fields](search-of-forged-fields.md): Why the search missed the attacks on manifests, and what it does now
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
- [review-of-the-request-path](review-of-the-request-path.md): A model's search for attacks on cuts, batches and load reports
- [changed-tests](changed-tests.md): Tests that the fixes changed
- [cost-of-fixes](cost-of-fixes.md): What the fixes after the third release cost a request

## Bugs

[bugs/](bugs/README.md) has one entry for each bug, grouped by area.
