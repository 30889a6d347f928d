package evidence

import (
	"slices"
	"time"

	"github.com/tidwall/btree"

	"github.com/bulwark-council/bulwark/certificate"
)

const (
	// retention covers 60 s between the two statements of a pair, duplicateWindow,
	// settleTimeout, and the 40 s for which ten full backlogs delay gossip.
	retention = 2 * time.Minute
	// duplicateWindow is the age from which a repeated statement counts as a new one.
	duplicateWindow = 15 * time.Second
	// maxArchivedCount bounds the unsettled statements from one source that outlast retention.
	maxArchivedCount = 1024
)

// slot identifies the statements of which an honest member signs at most one.
type slot struct {
	kind certificate.StatementKind
	rank certificate.Rank
}

func getSlot(statement *certificate.Statement) slot {
	rank := statement.Rank()
	switch statement.Kind {
	case certificate.KindViewChange, certificate.KindNewView:
		rank.Height = 0
	case certificate.KindCheckpoint:
		rank.View = 0
	default:
	}
	return slot{statement.Kind, rank}
}

// signature holds no pointer, so the garbage collector does not scan the bulk of the store.
type signature struct {
	value          certificate.Signature
	signer, source certificate.MemberID

	isVerified, isDiscarded, isQueued, isArchived bool
	// hasEffect and isPinned belong to pinState.
	hasEffect, isPinned bool
}

// group holds the signatures of one statement that arrived within one duplicateWindow.
type group struct {
	statement  certificate.Statement
	signatures []signature
	createdAt  time.Duration
	// sequence orders the groups of one rank.
	sequence  uint64
	isSettled bool
	// isCandidate reports that the group is in pinState.candidates.
	isCandidate bool
}

// record refers to one signed statement in the store.
type record struct {
	*group
	index int
}

func (r record) getSignature() *signature { return &r.signatures[r.index] }

func (r record) getSigned() certificate.SignedStatement {
	held := r.getSignature()
	return certificate.SignedStatement{Statement: r.statement, Signer: held.signer, Signature: held.value}
}

// commitKey orders commit votes by signer and rank. It holds no pointer, so a comparison reads no
// group, and the garbage collector does not scan the leaves of the tree.
type commitKey struct {
	rank certificate.Rank
	// sequence is that of the vote's group, and index its position there.
	sequence uint64
	index    int32
	signer   certificate.MemberID
}

func (r record) getCommitKey() commitKey {
	return commitKey{r.statement.Rank(), r.sequence, int32(r.index), r.getSignature().signer}
}

func isCommitBefore(a, b commitKey) bool {
	if a.signer != b.signer {
		return a.signer < b.signer
	}
	if a.rank != b.rank {
		return a.rank.Compare(b.rank) < 0
	}
	return a.sequence < b.sequence || a.sequence == b.sequence && a.index < b.index
}

// store retains signed statements for the retention period, and the latest unsettled ones beyond it. It verifies nothing.
type store struct {
	slots map[slot][]*group
	// groups and viewChanges are in order of creation.
	groups       []*group
	viewChanges  []record
	commits      *btree.BTreeG[commitKey]
	lastSequence uint64
	// These hold, by signer, the paths in commits of the last insertion and the last deletion, which the next ones mostly share.
	newestHints, oldestHints [certificate.MaxMemberCount]btree.PathHint
	// archives holds, by source and oldest first, the unsettled records that are older than retention.
	archives [certificate.MaxMemberCount][]record
}

func newStore() store {
	return store{slots: make(map[slot][]*group), commits: btree.NewBTreeGOptions(isCommitBefore, btree.Options{NoLocks: true})}
}

// findInSlot returns a record of the statement's signer and slot that conflicts
// with it, or else one that is recent enough to make it a duplicate.
func (s *store) findInSlot(now time.Duration, statement *certificate.SignedStatement) (record, bool) {
	for _, candidate := range s.slots[getSlot(&statement.Statement)] {
		if now-candidate.createdAt >= duplicateWindow && !certificate.Conflicts(&candidate.statement, &statement.Statement) {
			continue
		}
		for i := range candidate.signatures {
			if held := &candidate.signatures[i]; held.signer == statement.Signer && !held.isDiscarded {
				return record{candidate, i}, true
			}
		}
	}
	return record{}, false
}

// findHiddenCommit returns a commit vote of the view change's signer that ranks
// above the reported lock and is from an earlier view.
func (s *store) findHiddenCommit(viewChange record) (hidden record, found bool) {
	signer, statement := viewChange.getSignature().signer, &viewChange.statement
	upperBound := commitKey{signer: signer, rank: certificate.Rank{Epoch: statement.Epoch, View: statement.View}}
	s.commits.Descend(upperBound, func(key commitKey) bool {
		// A group stays in its slot until all its records are discarded.
		groups := s.slots[slot{certificate.KindCommit, key.rank}]
		hidden = record{groups[slices.IndexFunc(groups, func(candidate *group) bool { return candidate.sequence == key.sequence })], int(key.index)}
		found = key.signer == signer && certificate.Conflicts(&hidden.statement, statement)
		return false
	})
	return hidden, found
}

func (s *store) add(now time.Duration, source certificate.MemberID, statement *certificate.SignedStatement) record {
	key := getSlot(&statement.Statement)
	groups := s.slots[key]
	index := slices.IndexFunc(groups, func(candidate *group) bool {
		return candidate.statement == statement.Statement && now-candidate.createdAt < duplicateWindow
	})
	if index < 0 {
		s.lastSequence++
		created := &group{statement: statement.Statement, createdAt: now, sequence: s.lastSequence}
		index, groups = len(groups), append(groups, created)
		s.slots[key], s.groups = groups, append(s.groups, created)
	}
	added := record{groups[index], len(groups[index].signatures)}
	added.signatures = append(added.signatures, signature{value: statement.Signature, signer: statement.Signer, source: source})
	switch statement.Kind {
	case certificate.KindCommit:
		s.commits.SetHint(added.getCommitKey(), &s.newestHints[statement.Signer])
	case certificate.KindViewChange:
		s.viewChanges = append(s.viewChanges, added)
	default:
	}
	return added
}

// discard excludes a record from all searches.
func (s *store) discard(discarded record) {
	held := discarded.getSignature()
	if held.isDiscarded {
		return
	}
	held.isDiscarded = true
	if discarded.statement.Kind == certificate.KindCommit {
		s.commits.DeleteHint(discarded.getCommitKey(), &s.oldestHints[held.signer])
	}
	if slices.ContainsFunc(discarded.signatures, func(other signature) bool { return !other.isDiscarded }) {
		return
	}
	key := getSlot(&discarded.statement)
	s.slots[key] = slices.DeleteFunc(s.slots[key], func(other *group) bool { return other == discarded.group })
	if len(s.slots[key]) == 0 {
		delete(s.slots, key)
	}
}

// archive keeps an expired record in place of its source's oldest, unless it is pinned, is settled or repeats an archived one.
func (s *store) archive(expired record) {
	held := expired.getSignature()
	if held.isPinned {
		return
	}
	isRepeated := func(other *group) bool {
		return slices.ContainsFunc(other.signatures, func(kept signature) bool {
			return kept.isArchived && !kept.isDiscarded && kept.signer == held.signer && kept.source == held.source
		})
	}
	if expired.isSettled || held.isDiscarded || slices.ContainsFunc(s.slots[getSlot(&expired.statement)], isRepeated) {
		s.discard(expired)
		return
	}
	held.isArchived = true
	archived := &s.archives[held.source]
	*archived = append(*archived, expired)
	if len(*archived) > maxArchivedCount {
		s.discard(popFront(archived))
	}
}

// discardReplacedKey discards the records of signer that are verified or archived, and so not of its new key.
func (s *store) discardReplacedKey(signer certificate.MemberID) {
	for _, archived := range &s.archives {
		for _, held := range archived {
			if held.getSignature().signer == signer {
				s.discard(held)
			}
		}
	}
	for _, recent := range s.groups {
		for i := 0; !recent.isSettled && i < len(recent.signatures); i++ { // a settled one expires by itself
			if held := &recent.signatures[i]; held.signer == signer && held.isVerified {
				s.discard(record{recent, i})
			}
		}
	}
}

// expire archives or discards what is older than retention.
func (s *store) expire(now time.Duration) {
	for len(s.groups) > 0 && now-s.groups[0].createdAt >= retention {
		for i := len(s.groups[0].signatures) - 1; i >= 0; i-- {
			s.archive(record{s.groups[0], i})
		}
		popFront(&s.groups)
	}
	for len(s.viewChanges) > 0 && (s.viewChanges[0].getSignature().isDiscarded || s.viewChanges[0].getSignature().isArchived) {
		popFront(&s.viewChanges)
	}
}

func popFront[T any](queue *[]T) T {
	first := (*queue)[0]
	clear((*queue)[:1])
	*queue = (*queue)[1:]
	return first
}
