// Package relay decides which members receive votes and cuts directly.
//
// One member of each site, its relay, receives every member's votes. It passes the QCs that it forms, and large cuts,
// to the others in the site. That keeps three WAN delays per block, with about 180 messages a phase instead of 930.
//
// Each member chooses its own relay and announces the choice in its heartbeats.
// A member without a relay receives every vote and so can be one. The most responsive member of a site becomes its relay.
// A relay can forge
// no vote, cut or QC. After one timeout, a member that lacks one drops its own relay
// and takes every vote from its signer. In the worst case routing is all-to-all.
// No rule of consensus depends on this package: votes and QCs are accepted from anywhere.
package relay
