// Package statesync transfers committed history between members.
// docs/catch-up.md describes it.
//
// A Server answers peers from a ledger. A Client brings a ledger up to the peers'
// tip (CatchUp) and fills the missing or damaged parts of its history (Repair).
//
// A stream carries one request at a time. Integers are big endian.
//
//	request:  version = 1 (1 byte) | kind (1) | first (8) | last (8)
//	response: chunks of kind (1) | length (4) | payload
//
// A chunk's kind is 1 for data, 2 for the end of the response, or 3 for its end
// because the data is unavailable. The data chunks for each kind of request are:
//
//	1, status    the transitions after membership first, an empty chunk, and the certified tip unless it is genesis;
//	             with last = 1, a peer that has a recent block and a confirmed membership sends "current" after the tip
//	2, frames    the stored frames that hold the heights first to last
//	3, segment   the first height of the segment that holds the height first (8 bytes)
//	4, seal      the certified header that sealed the epoch first
//	5, snapshot  a certificate of the digest entry, then the encoded state in parts
//	6, list      the names of the kept snapshots from the digest index first on, separated by newlines
//	7, kept      the same as 5, for the kept snapshot with the digest index first
//	8, edge      the hashes of a logstore.Edge at the log size first
//	9, start     the index from which the peer has the whole log (8 bytes)
//	10, summary  the summary of the search index of the last intact segment within the heights first to last
//
// Invariants:
//
//  1. A block from a peer is stored only if it is, or parent hashes link it to, a
//     header that the latest membership committed, the seal of a known membership change
//     or a header under a search root of the state. The same holds for a tip, a seal and a snapshot's digest.
//  2. Frames are verified while their source is still known, so a failure is
//     attributed to the peer that caused it.
package statesync
