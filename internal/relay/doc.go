// Package relay decides which members receive votes and proposals directly.
//
// One member of each site, its relay, receives every vote and passes the QCs
// that it forms to the others in the site. That keeps three WAN delays per block
// and sends a vote to 5 members instead of 30. It also passes on the leader's
// proposals, so that one copy crosses each WAN link instead of six.
//
// Each member chooses its own relay and announces the choice in its heartbeats.
// A member without a relay receives votes directly and so can be one. A relay
// can forge neither a QC nor a proposal, and one that withholds either is dropped
// after one timeout. With every relay dropped, routing is all-to-all.
// No rule of consensus depends on this package: votes and QCs are accepted from anywhere.
package relay
