// Package audit reads the log for an auditor who trusts only council.json.
// docs/audit.md describes the tools.
//
// A Reader trusts no source. Proofs come from hash tiles, checked against a
// cosigned checkpoint. Bulk reads come in chunks of blocks, each checked
// against a commit QC before any of it is used, so a Byzantine source costs
// one retry elsewhere. A Source, which is a Mirror's directory or a copy of the
// archive, is read in the same way.
package audit
