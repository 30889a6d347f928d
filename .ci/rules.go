//go:build ruleguard

// Package gorules holds the project's own rules for gocritic, which golangci-lint runs.
package gorules

import "github.com/quasilyte/go-ruleguard/dsl"

// rejectAssignmentInIfHeader finds an if statement that changes a field or an element before its condition.
func rejectAssignmentInIfHeader(m dsl.Matcher) {
	m.Match(
		`$*_, $_.$_, $*_ = $*_`, `$*_, $_[$_], $*_ = $*_`, `$*_, *$_, $*_ = $*_`,
		`$_.$_ += $_`, `$_.$_ -= $_`, `$_.$_ |= $_`, `$_.$_++`, `$_.$_--`,
		`$_[$_] += $_`, `$_[$_] -= $_`, `$_[$_] |= $_`, `$_[$_]++`, `$_[$_]--`,
	).
		Where(m["$$"].Node.Parent().Is("IfStmt")).
		Report("an if header assigns to a field or an element; move the assignment to its own line")
}

// rejectDirectSynctest finds a bubble that can crash the race detector.
func rejectDirectSynctest(m dsl.Matcher) {
	m.Match(`synctest.Test($*_)`).
		Where(!m.File().PkgPath.Matches(`/testutil/virtualtime$`)).
		Report("synctest.Test can crash the race detector; call virtualtime.Test")
}
