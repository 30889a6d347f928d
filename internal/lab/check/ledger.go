package check

import (
	"bytes"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/record"
)

// requestWindow is the longest time between the time in an ID and its entry.
const requestWindow = 5 * time.Minute

// Conviction is evidence in the log.
type Conviction struct {
	Member certificate.MemberID
	Time   certificate.Timestamp
}

// Ledger indexes the council's log. After the last Append it is safe for concurrent use.
type Ledger struct {
	// Verifier takes the memberships from the entries, not from the transitions that members serve.
	Verifier
	// Size is the number of entries.
	Size uint64
	// Convictions lists the valid evidence entries in log order.
	Convictions []Conviction
	// RejoinCount is the number of rejoin entries.
	RejoinCount int

	lastTime certificate.Timestamp
	hashes   storedHashes
	// requests has the first index of each request, and pending the encoding of those that await a decision.
	requests  map[record.Key]uint64
	pending   map[record.Key][]byte
	approvals map[record.Key]*approvalState
}

// storedHashes is a Merkle tree in the order of tlog.StoredHashIndex.
type storedHashes []tlog.Hash

// ReadHashes implements tlog.HashReader.
func (s *storedHashes) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	hashes := make([]tlog.Hash, len(indexes))
	for i, index := range indexes {
		hashes[i] = (*s)[index]
	}
	return hashes, nil
}

// NewLedger returns the empty log of council.
func NewLedger(council *certificate.Council) *Ledger {
	return &Ledger{
		Verifier: newVerifier(council), requests: map[record.Key]uint64{}, pending: map[record.Key][]byte{}, approvals: map[record.Key]*approvalState{},
	}
}

// Append adds the next entry and returns it parsed. It checks the entry's time,
// that no request is decided twice and no approval used twice, and that evidence is valid and new.
func (l *Ledger) Append(encoded []byte, report *Report) (*certificate.Entry, error) {
	index := l.Size
	if err := l.appendHashes(encoded); err != nil {
		return nil, err
	}
	entry, err := certificate.ParseEntry(encoded)
	if err != nil {
		return nil, err
	}
	report.Expect(EntryTime, index == 0 || entry.Time >= l.lastTime, "entry %d is older than its predecessor", index)
	l.lastTime = entry.Time
	switch {
	case entry.Request != nil:
		l.addRequest(index, entry, report)
		l.followUses(index, entry, report)
	case entry.Evidence != nil:
		member, err := entry.Evidence.First.Signer, l.verifyDoubleVote(entry)
		if report.Expect(ValidEvidence, err == nil, "entry %d: %v", index, err) &&
			report.Expect(ValidEvidence, !l.isConvicted(member), "entry %d convicts member %d a second time", index, member) {
			l.Convictions = append(l.Convictions, Conviction{member, entry.Time})
		}
	case entry.Kind == certificate.EntryRejoin:
		l.RejoinCount++
	}
	l.followMembership(entry)
	return entry, nil
}

func (l *Ledger) appendHashes(encoded []byte) error {
	hashes, err := tlog.StoredHashes(int64(l.Size), encoded, &l.hashes)
	if err != nil {
		return err
	}
	l.hashes = append(l.hashes, hashes...)
	l.Size++
	return nil
}

func (l *Ledger) addRequest(index uint64, entry *certificate.Entry, report *Report) {
	key := record.Key{Principal: entry.Request.Principal, ID: entry.Request.ID}
	if first := loadOrStore(l.requests, key, index); first != index {
		isDecidedLater := entry.Kind == certificate.EntryDecision && bytes.Equal(l.pending[key], entry.Request.Encode())
		report.Expect(OneDecision, isDecidedLater, "%s is in the log at indexes %d and %d", key, first, index)
		delete(l.pending, key)
		return
	}
	if report.Expect(OneDecision, entry.Kind == certificate.EntryRequest, "entry %d decides %s, which was never pending", index, key) {
		age := entry.Time.Sub(entry.Request.ID.Time())
		report.Expect(EntryTime, age.Abs() <= requestWindow, "entry %d was ordered %v after the time in its ID", index, age)
	}
	if entry.Decision.Outcome == certificate.OutcomePending {
		l.pending[key] = entry.Request.Encode()
	}
}

// followMembership gives the verifier the membership change that entry, the last one, accepted.
func (l *Ledger) followMembership(entry *certificate.Entry) {
	if last := len(l.tenures) - 1; last > 0 && l.tenures[last].time == entry.Time {
		l.tenures[last].logSize = l.Size // the entries of one block have the same time
	}
	if entry.Request == nil || entry.Request.Kind != certificate.RequestGovernance || entry.Decision.Outcome != certificate.OutcomeAccepted {
		return
	}
	// If a membership change is missed here, every later header fails verification.
	changes, _ := certificate.ParseChangeSet(entry.Request.Payload)
	for _, change := range changes {
		if change.Kind == certificate.ChangeSetMembership {
			l.tenures = append(l.tenures, tenure{change.Membership, entry.Time, l.Size})
		}
	}
}

func (l *Ledger) isConvicted(member certificate.MemberID) bool {
	return slices.ContainsFunc(l.Convictions, func(conviction Conviction) bool { return conviction.Member == member })
}

// HasEntry reports whether the entry at index has leafHash.
func (l *Ledger) HasEntry(index uint64, leafHash certificate.Hash) bool {
	return index < l.Size && l.hashes[tlog.StoredHashIndex(0, int64(index))] == tlog.Hash(leafHash)
}

// HasRoot reports whether root is that of the first logSize entries.
func (l *Ledger) HasRoot(logSize uint64, root certificate.Hash) bool {
	if logSize > l.Size {
		return false
	}
	actual, err := tlog.TreeHash(int64(logSize), &l.hashes)
	return err == nil && actual == tlog.Hash(root)
}

// CheckDecisions checks that every certified entry and accepted use is at its index, and that
// every certified root is the root of the log at that size.
func (l *Ledger) CheckDecisions(records []*record.Record, report *Report) {
	isChecked := map[uint64]bool{}
	for _, current := range records {
		switch {
		case current.Class == record.Result:
			l.checkResultRecord(current, report)
		case current.Use != nil:
			l.checkUseRecord(current, report)
		case !current.IsCertified():
		case current.LogSize > l.Size || current.Index >= l.Size:
			report.Addf(Durability, "%s is certified at index %d of %d, but the longest log has %d entries", current.Key(), current.Index, current.LogSize, l.Size)
		case !l.HasEntry(current.Index, current.LeafHash):
			report.Addf(Durability, "%s is certified at index %d, but the logs hold another entry there", current.Key(), current.Index)
		case !isChecked[current.LogSize]:
			isChecked[current.LogSize] = true
			report.Expect(SignedRoot, l.HasRoot(current.LogSize, current.Root), "the certified root at size %d is not the root of the logs", current.LogSize)
		}
	}
}

// CheckProvenance checks that the log holds only requests that were sent.
// records must cover every client.
func (l *Ledger) CheckProvenance(records []*record.Record, report *Report) {
	isSent := make(map[record.Key]bool, len(records))
	for _, current := range records {
		isSent[current.Key()] = true
		if current.Use != nil {
			for _, id := range current.Use.EarlierIDs {
				isSent[record.Key{Principal: current.Principal, ID: id}] = true
			}
		}
	}
	for key, index := range l.requests {
		report.Expect(Provenance, isSent[key], "entry %d holds %s, which no client sent", index, key)
	}
}

// CheckConvictions checks that only equivocators are convicted and, if the council had
// the time to do so, that all of them are.
func (l *Ledger) CheckConvictions(equivocators []certificate.MemberID, isConvictionDue bool, report *Report) {
	for _, conviction := range l.Convictions {
		report.Expect(ValidEvidence, slices.Contains(equivocators, conviction.Member), "honest member %d is convicted", conviction.Member)
	}
	for _, equivocator := range equivocators {
		report.Expect(DueConviction, !isConvictionDue || l.isConvicted(equivocator), "member %d sent conflicting votes and is not convicted", equivocator)
	}
}

// HasRequest reports whether the log holds the request with key.
func (l *Ledger) HasRequest(key record.Key) bool {
	_, found := l.requests[key]
	return found
}

// CountRequests returns the number of requests in the log.
func (l *Ledger) CountRequests() int { return len(l.requests) }
