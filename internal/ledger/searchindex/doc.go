// Package searchindex builds and reads the index by which an auditor fetches the entries of one
// principal or resource from a segment, and knows that none is missing. docs/audit.md describes its use.
//
// Each entry belongs to the buckets of the names that it is about. For each bucket, the index has a digest of its entries
// and their offsets. A quorum logs the root of those digests, so the offsets need no trust. All members must compute the same
// root, so the buckets of an entry and the hashes below belong to rules version 5.
//
// Integers are big-endian, and every hash is SHA-256. A file is:
//
//	file      "BWSI" ‖ version: u8 = 1 ‖ summary ‖ frame_count: u32 ‖ group_ends: 128 u32 ‖ frames ‖ groups ‖ CRC-32C of all that
//	summary   the header before the segment ‖ its last header ‖ the hashes of the 128 row lists
//	frame     the offsets of its first entry and of its first block in the segment, as two u32
//	group     rows ‖ for each row, a u32 length and the varint differences between the offsets of its entries
//	rows      count: u16 ‖ (bucket mod 256: u8 ‖ entry_count: u32 ‖ byte_count: u32 ‖ digest), for each bucket that has entries
//
// Bucket N is in group N / 256. Its digest is the hash of index: u64 ‖ leaf hash for each entry, or zero if it is dense.
// byte_count stops at 8 MiB + 1. The root is the hash of
// "bulwark/search-index/v1\0" ‖ summary. A dense bucket has no offsets, because a scan is as fast. The answer to a query is:
//
//	answer    summary ‖ the rows of each bucket's group ‖ unless the query is dense, (offset: u32 ‖ entry: bytes16) for each entry of each bucket
package searchindex
