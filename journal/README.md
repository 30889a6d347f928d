# Journal

Each entry records one design decision: the problem, the options with their figures, and what failed. An entry describes the code of
its time. [The manual](../README.md) describes today's, and its [glossary](../docs/glossary.md) defines the terms.

Models wrote the code and these entries, and did every review, trial and check that they report; no person took part. *The first release* is
commit `0ca65fc`, and *the second release* `27bbcc9`. P1 to P8 are the [promises](../docs/threat-model.md#promises). A *target* is a figure that was set
before the work.

## Consensus and liveness

- [prior-work](prior-work.md): What the protocol takes from other systems, and where it departs
- [consensus-core](consensus-core.md): The shape of the deterministic core
- [stability](stability.md): The rules by which load replaces no leader, and each version that collapsed
- [pacemaker](pacemaker.md): The second release's timeouts and bound, and their defects
- [liveness](liveness.md): Long waits after outages and under overload
- [admission](admission.md): Admission control under floods
- [simulated-hosts](simulated-hosts.md): Making the simulator show a collapse under load
- [evidence](evidence.md): Finding every equivocation
- [crash-recovery](crash-recovery.md): A halt after a crash during a key rotation
- [retired-keys](retired-keys.md): Why catch-up distrusts retired keys
- [checkpoints](checkpoints.md): Cosigning the log without a log key or a WAL record

## Speed

- [baseline](baseline.md): The commit against which gains are measured
- [block-interval](block-interval.md): The block interval and the pipeline's depth
- [vote-routing](vote-routing.md): Site relays against all-to-all votes and a collector
- [signatures](signatures.md): Ed25519 lists against BLS, and batch verification
- [cpu-per-block](cpu-per-block.md): Where a member's CPU time goes
- [cpu-per-request](cpu-per-request.md): Less work for each request in floods and overloads
- [run-to-completion](run-to-completion.md): Fewer thread wake-ups between socket and vote
- [capacity](capacity.md): The highest rate on one machine
- [thousand-machines](thousand-machines.md): The run with 1,000 client machines
- [fault-measurements](fault-measurements.md): Waits under faults with the first release's timeouts
- [interface-latency](interface-latency.md): The latency of each client interface

## Storage and network

- [wal](wal.md): The signer's write-ahead log
- [log-store](log-store.md): The log's format, compression and hashing
- [catch-up](catch-up.md): Snapshot starts, backfill and their cost
- [transport](transport.md): Connections between members
- [api-port](api-port.md): Protecting the API port from callers without a key

## Decisions

- [state-machine](state-machine.md): Speculation, readers and snapshots
- [policy-evaluation](policy-evaluation.md): Making Cedar fast, and adding reviews and quotas
- [metering](metering.md): Limits on the cost of a request
- [rules-version](rules-version.md): Changing the rules while old logs still replay
- [stolen-keys](stolen-keys.md): Stolen keys and unsafe defaults
- [fleet-approval](fleet-approval.md): One approval for many resources
- [proposal-diffs](proposal-diffs.md): Showing what a proposal changes
- [csv-import](csv-import.md): Importing principals without misreading them

## Clients and tools

- [client-api](client-api.md): The API and the Go client
- [client-stability](client-stability.md): Probes and the retry budget, so that a client does not amplify a stall or an overload
- [client-retries](client-retries.md): Draining refused calls, copies that do not help, a frozen leader's site, and withholding beside a Byzantine leader
- [client-routing](client-routing.md): Choosing a member, and hedging
- [faulty-preferred-member](faulty-preferred-member.md): Telling a faulty member from a slow council
- [following-memberships](following-memberships.md): One way for every tool to follow membership changes
- [request-history](request-history.md): Finding a request's reviews and use
- [approval-status](approval-status.md): One derivation of what became of an approval
- [command-line](command-line.md): Choices in the command line
- [enforcement](enforcement.md): Guarding devices, and notification
- [enforcement-faults](enforcement-faults.md): Faults of `proxy`, `notify`, PAM and the flags
- [console](console.md): Keeping the console from showing stale facts
- [runbooks](runbooks.md): The key ceremony and the rehearsed procedures
- [audit](audit.md): Reading the log without trusting or slowing members
- [mirror](mirror.md): Auditing without the council
- [export-integrity](export-integrity.md): Exports that are complete, or say that they are not

## Testing and layout

- [simulator](simulator.md): The deterministic simulator, and a model's review of consensus
- [adversary-search](adversary-search.md): Searching for attacks on liveness
- [disabled-rules](disabled-rules.md): Testing that each rule is needed
- [lab](lab.md): Byzantine members and faults on real processes
- [wan-emulation](wan-emulation.md): Emulating the WAN on one machine
- [independent-check](independent-check.md): The check of the promises, and its runs
- [second-verifier](second-verifier.md): A verifier that a model wrote from the manual alone
- [user-trial](user-trial.md): A model's trial of the manual
- [fault-review](fault-review.md): A model's search for more crashes and unbounded work
- [replaced-tests](replaced-tests.md): Each test that was changed or deleted, and why
- [manual](manual.md): What belongs in the manual, and what in a package or in `--help`
- [layout](layout.md): Packages and their import rules
