// Package upgrade tests that the councils, mirrors, cursors and commands of each
// release work with the current code.
//
// testdata/release-N-source.zip holds that release's sources of cmd/bulwark,
// which the tests build, so they need no git history. That program writes a new
// council for each run, because reviews and leases expire within days. It also
// wrote testdata/release-N-council.zip, which tests stored data of any age:
//
//	go test ./test/upgrade -run Stored/release-2 -args -write-council
package upgrade
