// Package upgrade tests that councils and commands of the first release work
// with the current code.
//
// testdata/release-1-source.zip holds that release's sources of cmd/bulwark,
// which the tests build, so they need no git history. That program writes a new
// council for each run, because reviews and leases expire within days. It also
// wrote testdata/release-1-council.zip, which tests stored data of any age:
//
//	go test ./test/upgrade -run Stored -args -write-council
package upgrade
