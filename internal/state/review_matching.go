package state

import (
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
)

// assignReviewers finds a different candidate for each required reviewer. It is
// a bipartite matching by augmenting paths: a greedy choice could assign the
// only manager to the engineer's slot.
func assignReviewers(requirements []certificate.Requirement, candidates []*Principal) (assigned []*Principal, ok bool) {
	roles := make([]string, len(candidates)) // the role that each candidate fills, or ""
	var fillRole func(role string, visited []bool) bool
	fillRole = func(role string, visited []bool) bool {
		for i, candidate := range candidates {
			if visited[i] || !candidate.HasRole(role) {
				continue
			}
			visited[i] = true
			if roles[i] == "" || fillRole(roles[i], visited) {
				roles[i] = role
				return true
			}
		}
		return false
	}
	for _, requirement := range requirements {
		for range requirement.Count {
			if !fillRole(requirement.Role, make([]bool, len(candidates))) {
				return nil, false
			}
		}
	}
	for i, role := range roles {
		if role != "" {
			assigned = append(assigned, candidates[i])
		}
	}
	return assigned, true
}

// roleSlot is one required reviewer. reviewer is nil until the slot is filled.
type roleSlot struct {
	role     string
	reviewer *Principal
}

// roleMatching is the matching of assignReviewers, built one reviewer at a time instead of one role at a time.
type roleMatching []roleSlot

func newRoleMatching(requirements []certificate.Requirement) (matching roleMatching) {
	for _, requirement := range requirements {
		matching = append(matching, slices.Repeat(roleMatching{{role: requirement.Role}}, int(requirement.Count))...)
	}
	return matching
}

// withReviewer returns a copy of m that also assigns reviewer, if that fills one more slot.
func (m roleMatching) withReviewer(reviewer *Principal) (extended roleMatching, ok bool) {
	extended, visited := slices.Clone(m), make([]bool, len(m))
	var fillSlot func(reviewer *Principal) bool
	fillSlot = func(reviewer *Principal) bool {
		for i, slot := range extended {
			if visited[i] || !reviewer.HasRole(slot.role) {
				continue
			}
			visited[i] = true
			if slot.reviewer == nil || fillSlot(slot.reviewer) {
				extended[i].reviewer = reviewer
				return true
			}
		}
		return false
	}
	return extended, fillSlot(reviewer)
}

func (m roleMatching) listReviewers() (reviewers []*Principal) {
	for _, slot := range m {
		if slot.reviewer != nil {
			reviewers = append(reviewers, slot.reviewer)
		}
	}
	return reviewers
}
