// Package sim is a deterministic simulator of a whole council. It runs the
// production replica, signer, WAL, log store and state machine of every member
// on one goroutine, over a seeded network, clocks and disks. A seed replays a
// run exactly.
//
// Nothing here may iterate over a map, read a real clock or start a goroutine
// in a way that affects a run. docs/simulator.md has the commands and the limits.
//
// # Safety runs
//
// A run has three phases:
//
//  1. The seed picks faults and client traffic.
//  2. Exactly a quorum of honest members is healed. It must certify a request.
//  3. Every honest member is healed. Each must catch up, rejoin and vote.
//
// The faults are:
//
//   - Process: pauses, and crashes of any number of members at any disk operation.
//   - Disk: lost, torn or corrupted unsynced writes; a failing fsync; a slow,
//     full, wiped or restored disk; bit flips.
//   - Clock: drift, steps of up to 2 minutes, and restarts with a wrong clock.
//   - Network: partitions, also one-way; loss, reordering and duplication.
//   - Membership: key rotation; adding, removing or replacing a member.
//   - Twins: two machines with one member's key, on opposite sides of a changing partition.
//   - Byzantine members: one adversary sees every message, and withholds, forges,
//     replays or equivocates in any message that their keys can sign. It gets
//     QCs for its own batches, and signs its own cuts.
//
// If no honest peer that answers had seen a rolled-back member's later signatures,
// that member cannot know of its loss. It then counts among the f faults, and the run as an
// undetectable_rollback. It must still sign no conflicting votes, and never be convicted.
//
// # Checks
//
// The checker sees every message when it is sent, and every block when a member records it. It treats a block as
// committed as soon as the honest commit votes sent for it, together with the
// Byzantine members' keys, would make a quorum, whether or not anyone assembles that QC.
// Each [ViolationKind] names one check:
//
//   - fork: certificates can exist for two blocks at one height.
//   - invalid commit, invalid vote, invalid new view: an honest member accepted an
//     invalid block, QC or new view. A block with a forged request is invalid.
//   - divergent block: two honest members built different blocks from one parent and one cut.
//   - duplicate request: a request has two entries, or a retry got another index.
//   - honest equivocation, honest member convicted: an honest member signed
//     conflicting statements, or the log says so.
//   - lost signature: after a crash without disk damage, the WAL lacks a released signature.
//   - vote after loss: a member signed in an epoch of which it has lost signatures.
//   - false observer, false penalty: an intact member became an observer, or one
//     honest member ignored another.
//   - member failure, panic: a member stopped for any cause but an injected disk error.
//   - no progress, no recovery: phase 2 or phase 3 timed out.
//
// # Liveness runs
//
// A liveness run ([RunStrategy]) has a healthy network, charges CPU time and
// bandwidth, and compares each honest request's wait with the bound of its [Class]
// while the attacker follows a [Strategy]. The checks above also apply. The classes are:
//
//   - one_leader, consecutive_leaders: the request meets one Byzantine leader, or
//     several. The bound for several grows linearly up to that for ten.
//   - unreplaced_leader: the p99 under a Byzantine leader that stays.
//   - correct_leader, hostile_principals: other requests, and runs without Byzantine
//     members. No correct leader may be replaced.
//   - stability: a run with a [Stress]. Latency must return to normal, with no view change.
//   - urgent: the urgent requests of such a run, which keep the bound for one Byzantine leader.
//
// The clients run package failover, and each member's API port runs package admission. The clients are a gateway at
// each site, or with light_clients 1,000 clients. They start connected, and make no reads. byzantine_api says whether
// Byzantine members serve, withhold or refuse the clients' requests. Without it they withhold, and gateways use only honest members.
// A skewed load with request_rate 2000 and device_rate 2400 is that of an incident, the highest for which the bounds hold.
//
// Byzantine members follow the protocol except for the strategy's tactics:
//
//	{"version": 1, "seed": 1, "member_count": 31, "byzantine": "first",
//	 "request_rate": 2000, "link_megabits": 1000, "duration_ms": 3000,
//	 "tactics": [{"action": "censor", "delay_ms": 200},
//	   {"action": "withhold", "to": "last_f", "messages": ["Cut"], "start_ms": 500}]}
//
// An unknown value gets an error that lists the valid ones. The actions are:
//
//   - withhold, delay, replay: drops, delays or repeats the listed messages.
//   - censor: drops or delays the inline requests of count principals, or of all, and the QCs of their manifests.
//     Mode 1 affects only inline requests, and mode 2 also a QC from its origin.
//   - falsify: changes a field of heartbeats.
//   - complain: complains without cause, or with the variant never not at all.
//   - split, forge: equivocates or forges as in a safety run, by variant.
//   - alter_cuts: changes the height, the time, the flags, the entries or the inline inputs of each cut, by variant.
//   - report_lock: sends view changes for the next count views, with the highest lock or none.
//   - seal: rejoins without need.
//   - disconnect: closes connections.
//   - propose: signs up to 48 uncommitted cuts, each with count inline inputs of its own.
//   - pad, submit: sends count inputs to the leader, or to the API.
//   - flood: sends count inputs inline, or with mode 1 gets a QC for their batches, which mode 2 sends to a bare quorum.
//   - invent: names manifests that the honest origins have never made, in every second cut.
//   - mislead: gives the origin of inline inputs a cut with them, and the others one without.
//   - scatter_forgeries: puts a forgery in an inline group of each member, or of non-members too.
//   - provoke: floods reminders or manifests, each of which calls for many requests.
//   - list_unorderable: certifies a manifest of the largest size whose inputs no block can take.
//   - use: submits uses of a colluder's approvals with an invalid QC while those expire, or sends them with padded proofs.
//   - mutate: forges, replays or pads any one field of the listed messages, and signs the result.
//
// In a stress run the members of a site share 4 cores for every 3, unless the [Stress] has member_cores. TestStability
// runs the known overloads, and takes -stress-members 31. [Search] runs each action
// alone, and then mutates the worst strategies and draws random ones.
package sim
