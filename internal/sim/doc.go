// Package sim is a deterministic simulator of a whole council. It runs the
// production replica, signer, WAL, log store and state machine of every member
// on one goroutine, over a seeded network, clocks and disks. A seed replays a
// run exactly.
//
// A run has three phases:
//
//  1. Faults. Members crash and pause; disks tear, fill up, roll back and lose
//     their contents; clocks step; the network loses, delays and partitions;
//     and Byzantine members send whatever their keys can sign.
//  2. Exactly a quorum of honest members is healed. It must certify a request.
//  3. Every honest member is healed. Each must catch up, rejoin and vote.
//
// The checker sees every message when it is sent. It treats a block as
// committed as soon as the honest commit votes sent for it, together with the
// Byzantine members' keys, would make a quorum, whether or not anyone assembles that QC.
//
// A liveness run (RunStrategy) instead has a healthy network, charges CPU time and
// bandwidth, and compares each honest request's wait with its bound while the
// attacker follows a Strategy. Search looks for the strategies with the worst waits.
//
// Nothing here may iterate over a map, read a real clock or start a goroutine
// in a way that affects a run. docs/simulator.md lists the faults and checks.
package sim
