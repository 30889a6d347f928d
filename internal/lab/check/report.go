// Package check compares what clients saw, and what members stored, with the
// council's promises. The lab and test/promises both use it.
//
// It shares the parsers with the product, but none of its verification: it
// checks signatures with crypto/ed25519, Merkle proofs with x/mod's tlog and
// decisions with cedar-go directly.
package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
)

// Name names a check. It starts with the promise that the check tests, if there is one.
type Name string

// P1 to P6 are the promises of docs/threat-model.md.
const (
	P1 Name = "P1" // only a quorum certifies, and never two conflicting things
	P2 Name = "P2" // a decision keeps its index
	P3 Name = "P3" // honest logs are prefixes of one another
	P4 Name = "P4" // no certificate without a quorum
	P5 Name = "P5" // double votes, and only those, are convicted
	P6 Name = "P6" // members recover by themselves
)

// The checks of this package.
const (
	ValidCertificate Name = P1 + " certificate"
	OneDecision      Name = P1 + " one decision per ID"
	Provenance       Name = P1 + " only signed requests"
	Durability       Name = P2 + " entry keeps its index"
	EqualLogs        Name = P3 + " equal logs"
	SignedRoot       Name = P3 + " signed roots"
	NoQuorum         Name = P4 + " no quorum"
	DueConviction    Name = P5 + " equivocators convicted"
	ValidEvidence    Name = P5 + " evidence"
	EntryTime        Name = "entry time"
	// SingleUse is the promise that each resource of an approval is used at most once, and only while the approval is valid.
	SingleUse Name = "single use"
	// Policy is the promise that every outcome is the one that the policy gives.
	Policy Name = "policy"
)

// getPromise returns the promise that starts n, or else n.
func (n Name) getPromise() Name {
	if promise, _, _ := strings.Cut(string(n), " "); strings.HasPrefix(promise, "P") {
		return Name(promise)
	}
	return n
}

// maxExampleCount bounds the violations that are described for one check.
const maxExampleCount = 10

// Result counts the cases that one check examined, so that a check which saw none is visible.
type Result struct {
	CaseCount      int      `json:"case_count"`
	ViolationCount int      `json:"violation_count"`
	Examples       []string `json:"examples,omitempty"`
}

// Report collects the results of checks. The zero value is empty. Its methods are
// safe for concurrent use, and its fields may be read once the checks have ended.
type Report struct {
	Checks         map[Name]*Result `json:"checks"`
	ViolationCount int              `json:"violation_count"`

	mutex sync.Mutex
	// violations holds the examples of all checks, in the order of their detection.
	violations []string
}

// Expect counts one case of a check, and a violation unless it holds. It returns holds.
func (r *Report) Expect(name Name, holds bool, format string, arguments ...any) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.Checks == nil {
		r.Checks = map[Name]*Result{}
	}
	result := r.Checks[name]
	if result == nil {
		result = new(Result)
		r.Checks[name] = result
	}
	result.CaseCount++
	if !holds {
		r.ViolationCount++
		result.ViolationCount++
		if result.ViolationCount <= maxExampleCount {
			example := fmt.Sprintf(format, arguments...)
			result.Examples = append(result.Examples, example)
			r.violations = append(r.violations, string(name.getPromise())+": "+example)
		}
	}
	return holds
}

// Addf records a violation.
func (r *Report) Addf(name Name, format string, arguments ...any) {
	r.Expect(name, false, format, arguments...)
}

// ListViolations returns the violations, each starting with its promise. It is never nil.
func (r *Report) ListViolations() []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	violations := append([]string{}, r.violations...)
	for _, name := range slices.Sorted(maps.Keys(r.Checks)) {
		if omittedCount := r.Checks[name].ViolationCount - maxExampleCount; omittedCount > 0 {
			violations = append(violations, fmt.Sprintf("%s: %d more violations", name.getPromise(), omittedCount))
		}
	}
	return violations
}

// ListPromises returns the promises that are violated.
func (r *Report) ListPromises() (promises []Name) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for name, result := range r.Checks {
		if result.ViolationCount > 0 {
			promises = append(promises, name.getPromise())
		}
	}
	slices.Sort(promises)
	return slices.Compact(promises)
}
