package state

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/crypto/cryptobyte"
	"pgregory.net/rapid"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func (h *harness) newCitingUse(kind certificate.RequestKind, approval *result) certificate.Request {
	return *require.Value(certificate.NewCitingUseRequest(kind, h.chain.Prove(approval.index), ""))
}

func (h *harness) signCitation(approval *result) *Input {
	return h.sign("device", h.newCitingUse(certificate.RequestRedeem, approval))
}

func (h *harness) attachProof(input *Input, approval *result) *Input {
	return require.Value(ParseInput(require.Value(input.WithProof(h.chain.Prove(approval.index).Encode())).Bytes()))
}

// requireInvalidBlock requires a voter and an auditor to reject entries for expected.
func (h *harness) requireInvalidBlock(entries [][]byte, expected error) {
	h.t.Helper()
	next := h.getNextContext(blockInterval)
	_, voteErr := h.voter.Execute(nil, next, h.voter.Preverify(entries))
	header := certificate.Header{Epoch: next.Epoch, Time: next.Time, LogSize: next.FirstIndex + uint64(len(entries))}
	replayErr := h.replayer.Directory().Reexecute(&certificate.Block{Header: header, Entries: entries})
	if !errors.Is(voteErr, expected) || !errors.Is(replayErr, expected) {
		h.t.Fatalf("Execute returned %v and Reexecute %v, expected %v", voteErr, replayErr, expected)
	}
}

// encodeAcceptedUse returns the entry with which a Byzantine leader would accept input in the next block.
func (h *harness) encodeAcceptedUse(input *Input) []byte {
	decision := accept(input.approval.Index)
	return certificate.AppendRequestEntry(nil, certificate.EntryRequest, h.now().Add(blockInterval), input.encoded, &decision)
}

func TestApprovalIsUsedOnceInEitherForm(t *testing.T) {
	h := newHarness(t)
	forms := []func(certificate.RequestKind, *result) certificate.Request{h.newCitingUse, h.newUse}
	for _, first := range forms {
		for _, second := range forms {
			redeemed, revoked := h.submit("ann", openGate, permitted), h.approveFirmware(pushFirmware)
			results := h.commit(blockInterval, h.sign("device", first(certificate.RequestRedeem, redeemed)), h.sign("device", second(certificate.RequestRedeem, redeemed)))
			require.Equal(t, "the related index", h.requireReason(results[0], permitted).Decision.RelatedIndex, redeemed.index)
			require.Equal(t, "the related index", h.requireReason(results[1], certificate.ReasonAlreadyRedeemed).Decision.RelatedIndex, results[0].index)
			h.submit("ann", second(certificate.RequestRevoke, redeemed), certificate.ReasonAlreadyRedeemed)
			h.submit("ann", first(certificate.RequestRevoke, revoked), permitted)
			h.submit("device", second(certificate.RequestRedeem, revoked), certificate.ReasonApprovalRevoked)
		}
	}
}

func TestBothFormsOfAUseAreOneRequest(t *testing.T) {
	h := newHarness(t)
	approval := h.submit("ann", openGate, permitted)
	cited, embedded := h.signCitation(approval), h.newUse(certificate.RequestRedeem, approval)
	embedded.ID = cited.request.ID
	retry := h.sign("device", embedded)
	require.Equal(t, "the digest", retry.request.Digest(), cited.request.Digest())
	require.Equal(t, "the entry count", len(h.commit(blockInterval, cited, retry)), 1)
}

func TestRecentApprovalNeedsNoSignatureOfAMember(t *testing.T) {
	h := newHarness(t)
	approval := h.submit("ann", openGate, permitted)
	unsigned := h.chain.Prove(approval.index)
	clear(unsigned.QC.Signatures)
	embedded := h.sign("device", *require.Value(certificate.NewApprovalRequest(certificate.RequestRedeem, unsigned)))
	cited := h.signCitation(approval)
	for _, input := range []*Input{embedded, cited} {
		if _, isBatched := h.leader.Directory().findBatchCheck(input); !isBatched {
			t.Errorf("the signature of a redemption of %d bytes is not in the block's batch", len(input.encoded))
		}
	}
	require.Equal(t, "the minimum cost of a citation", cited.GetMinCost(), 1)
	h.submitInput(embedded, permitted)

	// The check by the leaf hash must not count as one of the QC once the row is gone.
	late := h.sign("device", *require.Value(certificate.NewApprovalRequest(certificate.RequestRedeem, unsigned)))
	require.NoError(t, h.leader.Directory().authenticateBatch([]*Input{late})[0])
	if err := h.leader.Authenticate([]*Input{late})[0]; !errors.Is(err, ErrBadCertificate) {
		t.Errorf("the unsigned certificate gave %v at its admission, expected ErrBadCertificate", err)
	}
	h.commit(approval.ExpiresAt().Sub(h.now()))
	if err := h.leader.Directory().authenticateInput(late); !errors.Is(err, ErrBadCertificate) {
		t.Errorf("the unsigned certificate gave %v after the expiry, expected ErrBadCertificate", err)
	}
}

func TestForgedCitationIsNeverOrdered(t *testing.T) {
	h := newHarness(t)
	approval, other := h.submit("ann", openGate, permitted), h.submit("ann", openGate, permitted)
	denial, pending := h.submit("device", openGate, certificate.ReasonNoPermit), h.submit("ann", pushFirmware, reviewRequired)
	forge := func(source *result, index uint64, modify func(*certificate.Entry)) *Input {
		entry := require.Value(certificate.ParseEntry(h.chain.Entries[source.index]))
		modify(entry)
		citation := certificate.Citation{Index: index, Entry: entry.Encode()}
		return h.sign("device", certificate.Request{Kind: certificate.RequestRedeem, Target: entry.Request.AsTarget(), Certificate: citation.Encode()})
	}
	approve := func(entry *certificate.Entry) { entry.Decision = approval.Decision }
	for name, forged := range map[string]*Input{
		"denial":           forge(denial, denial.index, approve),
		"pending request":  forge(pending, pending.index, approve),
		"longer validity":  forge(approval, approval.index, func(entry *certificate.Entry) { entry.Decision.ValiditySeconds++ }),
		"other resource":   forge(approval, approval.index, func(entry *certificate.Entry) { entry.Request.Resource += "1" }),
		"other request ID": forge(approval, approval.index, func(entry *certificate.Entry) { entry.Request.ID = h.newID(0) }),
		"other index":      forge(approval, other.index, approve),
		"future index":     forge(approval, 1<<40, approve),
	} {
		if err := h.leader.Authenticate([]*Input{forged})[0]; !errors.Is(err, ErrStaleCertificate) {
			t.Errorf("%s: Authenticate returned %v, expected ErrStaleCertificate", name, err)
		}
		h.requireRefusal(forged, ErrStaleCertificate)
		h.requireInvalidBlock([][]byte{h.encodeAcceptedUse(forged)}, ErrStaleCertificate)
		if _, err := forged.WithProof(h.chain.Prove(approval.index).Encode()); !errors.Is(err, ErrBadCertificate) {
			t.Errorf("%s: WithProof returned %v, expected ErrBadCertificate", name, err)
		}
	}
	unaltered := certificate.Request{
		Kind: certificate.RequestRedeem, ID: h.newID(0), Principal: "device", Target: denial.Request.AsTarget(),
		Certificate: certificate.Citation{Index: denial.index, Entry: h.chain.Entries[denial.index]}.Encode(),
	}
	if _, err := NewRequestInput(unaltered.Encode()); !errors.Is(err, ErrBadCertificate) {
		t.Errorf("the citation of a denial gave %v, expected ErrBadCertificate", err)
	}
	h.submitInput(forge(approval, approval.index, approve), permitted)
}

func TestCitationOfAnExpiredApprovalIsDenied(t *testing.T) {
	h := newHarness(t)
	approval := h.submit("ann", openGate, permitted)
	h.commit(approval.ExpiresAt().Sub(h.now()) - time.Second)
	// The parent state has the row, so a member that has admitted the input does not wait for it in vain.
	h.requireReason(h.commit(time.Second, h.signCitation(approval))[0], certificate.ReasonApprovalExpired)
	late := h.signCitation(approval)
	h.requireRefusal(late, ErrStaleCertificate)
	h.submitInput(h.attachProof(late, approval), certificate.ReasonApprovalExpired)
	require.Equal(t, "the row count", recentApprovalSection.countRows(h.leader.Directory()), 0)
}

func TestCitationOutlivesAMembershipChangeAndASnapshotStart(t *testing.T) {
	h := newHarness(t)
	used, unused := h.submit("ann", openGate, permitted), h.approveFirmware(pushFirmware)
	h.submitInput(h.signCitation(used), permitted)
	h.applyChanges(h.newMembershipChange())
	h.commit(certificate.RequestWindow + time.Minute) // no block with an approval is then needed to refill the window
	h.restoreCurrent()
	if snapshot, _ := h.leader.LatestSnapshot(); snapshot.WindowStart <= unused.index {
		t.Fatalf("the snapshot needs the log from index %d, which includes the approval at %d", snapshot.WindowStart, unused.index)
	}
	h.voter, h.replayer = h.restore(), h.restore()
	h.submitInput(h.signCitation(used), certificate.ReasonAlreadyRedeemed)
	require.Equal(t, "the entry count", len(h.commit(blockInterval, h.signCitation(unused))), 1)
	h.submitInput(h.signCitation(unused), certificate.ReasonAlreadyRedeemed)
}

func TestCitationAcrossTheUpgrade(t *testing.T) {
	h := newHarnessWithRules(t, certificate.Rules4)
	used, unused := h.submit("ann", openGate, permitted), h.submit("ann", openGate, permitted)
	h.submit("device", h.newUse(certificate.RequestRedeem, used), permitted)
	for _, early := range []*Input{h.signCitation(unused), h.attachProof(h.signCitation(unused), unused)} {
		_, err := h.leader.Check(early, h.now())
		if err == nil || !strings.Contains(err.Error(), "a citation needs rules version 5") {
			t.Errorf("Check returned %v under Rules4", err)
		}
		require.Equal(t, "the entry count under Rules4", len(h.commit(blockInterval, early)), 0)
	}
	h.switchRules()
	h.requireRefusal(h.signCitation(unused), ErrStaleCertificate)
	h.submitInput(h.attachProof(h.signCitation(used), used), certificate.ReasonAlreadyRedeemed)
	h.submitInput(h.attachProof(h.signCitation(unused), unused), permitted)
	h.submit("device", h.newUse(certificate.RequestRedeem, unused), certificate.ReasonAlreadyRedeemed)
}

func TestLeaderCanNeitherAlterNorWithholdAProof(t *testing.T) {
	h := newHarnessWithRules(t, certificate.Rules4)
	old, other := h.submit("ann", openGate, permitted), h.submit("ann", openGate, permitted)
	h.switchRules()
	recent := h.submit("ann", openGate, permitted)
	encodeProof := func(approval *result, modify func(*certificate.Certificate)) []byte {
		proof := h.chain.Prove(approval.index)
		modify(proof)
		return (&certificate.Entry{Kind: certificate.EntryProof, Time: h.now().Add(blockInterval), Payload: proof.Encode()}).Encode()
	}
	for _, approval := range []*result{old, recent} {
		_, honest := h.leader.Build(nil, h.getNextContext(blockInterval), []*Input{h.attachProof(h.signCitation(approval), approval)})
		require.Value(h.voter.Execute(nil, h.getNextContext(blockInterval), h.voter.Preverify(honest)))
		for _, altered := range [][]byte{
			encodeProof(approval, func(proof *certificate.Certificate) { proof.QC.Signatures[0][0]++ }),
			encodeProof(approval, func(proof *certificate.Certificate) { proof.Proof[0][0]++ }),
			encodeProof(other, func(*certificate.Certificate) {}),
		} {
			h.requireInvalidBlock([][]byte{altered, honest[1]}, ErrBadCertificate)
		}
		if approval == old {
			h.requireInvalidBlock(honest[1:], ErrStaleCertificate)
		}
	}
}

func TestSuccessorRedeemsNoApprovalOfItsPredecessor(t *testing.T) {
	h := newHarness(t)
	approval := h.submit("ann", openGate, permitted)
	successor := h.startSuccessor(t)
	for successor.chain.Tip.LogSize <= approval.index {
		successor.submit("ann", openGate, permitted)
	}
	redemption := successor.sign("device", h.newCitingUse(certificate.RequestRedeem, approval))
	successor.requireRefusal(redemption, ErrStaleCertificate)
	successor.requireRefusal(h.attachProof(redemption, approval), ErrBadCertificate)
}

func TestCitationFollowsTheUncommittedParent(t *testing.T) {
	h := newHarness(t)
	h.submit("ann", openGate, permitted) // both branches start from a chunk with a row
	first := h.getNextContext(blockInterval)
	left, leftEntries := h.leader.Build(nil, first, []*Input{h.sign("ann", openGate)})
	right, _ := h.leader.Build(nil, first, []*Input{h.sign("bob", openGate)})
	redemption := h.sign("device", *require.Value(certificate.NewCitingUseRequest(certificate.RequestRedeem, &certificate.Certificate{Index: first.FirstIndex, Entry: leftEntries[0]}, "")))
	for parent, expectedCount := range map[*Layer]int{left: 1, right: 0} {
		_, entries := h.leader.Build(parent, BlockContext{first.Epoch, first.Time + 1, first.FirstIndex + 1}, []*Input{redemption})
		require.Equal(t, "the entry count", len(entries), expectedCount)
	}
}

// The steps include floods that push rows out of the range, and use windows of very different lengths.
func TestRecentApprovalsMatchAList(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var table, restored recentApprovals
		var rows []recentApproval
		var now certificate.Timestamp
		var logSize uint64
		encode := func(source *recentApprovals) []byte {
			return encodeStream(func(stream *codec.Stream) { source.write(stream, logSize) })
		}
		for range rapid.IntRange(1, 12).Draw(t, "block count") {
			now += certificate.Timestamp(rapid.IntRange(1, 40).Draw(t, "time step"))
			validities := rapid.SliceOfN(rapid.SampledFrom([]certificate.Timestamp{0, 1, 30, 1000}), 1, 3).Draw(t, "validities")
			for i := range rapid.SampledFrom([]int{0, 1, rowBufferLength - 1, 2 * rowBufferLength}).Draw(t, "row count") {
				row := recentApproval{logSize, now + validities[i%len(validities)], certificate.Hash{byte(logSize), 1}}
				rows, logSize = append(rows, row), logSize+2
				table.add(row)
				restored.add(row)
			}
			logSize += rapid.SampledFrom([]uint64{0, certificate.RecentApprovalRange / 2, certificate.RecentApprovalRange - 2}).Draw(t, "other entries")
			table.expire(now, logSize)
			restored.expire(now, logSize)
			for _, row := range rows {
				expected := now < row.expiry && logSize-row.index <= certificate.RecentApprovalRange
				actual := []bool{table.contains(row.index, row.leafHash), restored.contains(row.index, row.leafHash)}
				if slices.Contains(actual, !expected) || table.contains(row.index+1, row.leafHash) || table.contains(row.index, certificate.Hash{}) {
					t.Fatalf("contains returned %v for %+v at time %d and log size %d, expected %t and no other match", actual, row, now, logSize, expected)
				}
			}
			encoded := cryptobyte.String(encode(&table))
			if !bytes.Equal(encoded, encode(&restored)) {
				t.Fatalf("the restored table has another encoding at log size %d", logSize)
			}
			restored = recentApprovals{}
			if !restored.read(&encoded, logSize) || !encoded.Empty() {
				t.Fatalf("the table does not parse at log size %d", logSize)
			}
			restored.expire(now, logSize)
			if len(table.chunks) > 0 && logSize-table.chunks[0].lastIndex > certificate.RecentApprovalRange {
				t.Fatalf("the table keeps a chunk that ends at index %d, at log size %d", table.chunks[0].lastIndex, logSize)
			}
		}
	})
}
