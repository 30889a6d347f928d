// Package mirror is the auditor's store: a directory with a copy of the log's segments, snapshots,
// and a manifest that commits them. It fetches nothing. audit.Mirror keeps the directory up to date.
package mirror
