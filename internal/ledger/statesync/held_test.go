package statesync

import (
	"bytes"
	"context"
	"errors"
	"math"
	"net"
	"path"
	"slices"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/searchindex"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/ledgertest"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const keeperID = 3

var placeHold = certificate.Change{Kind: certificate.ChangePlaceHold, LegalHold: "case"}

func getSearchIndexes(fileSystem disk.FS) *searchindex.Directory {
	return searchindex.NewDirectory(fileSystem, path.Join(ledgertest.DataDirectory, ledger.LogDirectory))
}

// heldFixture has a member, the keeper, that was down while the others deleted.
type heldFixture struct {
	*ledgertest.History
	retainedIndex uint64
	keeper        *ledger.Ledger
	keeperDisk    *memdisk.Disk
}

// newHeldFixture commits changes after the deletion.
func newHeldFixture(t *testing.T, h *ledgertest.History, changes ...certificate.Change) *heldFixture {
	f := &heldFixture{History: h, retainedIndex: h.GrowUntilExpiry()}
	f.keeperDisk = h.SourceDisk.Clone(1)
	f.keeper = h.OpenLedger(f.keeperDisk, ledgertest.NoSnapshotLag)
	h.DeleteExpired(h.Source)
	if len(changes) > 0 {
		h.Govern(changes...)
	}
	require.NoError(t, newNetwork(t, h.GrowKept(20).Source).newClient(f.keeper).CatchUp(newTestContext(t)))
	return f
}

// newClient connects local to the keeper and to members that have deleted. alter may change the keeper's answers.
func (f *heldFixture) newClient(t *testing.T, local *ledger.Ledger, alter func(r request, honest [][]byte) [][]byte) *Client {
	n, keeperServer := newNetwork(t, f.Source), NewServer(f.keeper, 1<<40)
	keeperServer.ReadSummary = getSearchIndexes(f.keeperDisk).ReadSummary
	n.behaviors[keeperID] = func(stream net.Conn, r request, _ [][]byte) {
		chunks := listChunks(keeperServer, r)
		if alter != nil {
			chunks = alter(r, chunks)
		}
		if len(chunks) == 0 {
			_ = writeChunk(stream, chunkUnavailable, nil)
			return
		}
		writeResponse(stream, chunks)
	}
	return n.newClient(local)
}

func (f *heldFixture) cloneSource() (*ledger.Ledger, *memdisk.Disk) {
	fileSystem := f.SourceDisk.Clone(2)
	return f.OpenLedger(fileSystem, ledgertest.NoSnapshotLag), fileSystem
}

func TestMemberFetchesHeldEntriesThatOnlyOnePeerHas(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]certificate.Change{"a hold": placeHold, "a raised retention": {Kind: certificate.ChangeSetRetention, Value: 2557}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, ctx := newHeldFixture(t, ledgertest.NewHistory(t, 4), change), newTestContext(t)
			existing, existingDisk := f.cloneSource()
			joined := f.OpenLedger(memdisk.New(1), ledgertest.TestSnapshotLag)
			joinAfterDeletion(t, f.newClient(t, joined, nil))
			for _, local := range []*ledger.Ledger{existing, joined} {
				client := f.newClient(t, local, nil)
				require.NoError(t, errors.Join(client.FetchHeld(ctx), client.DeleteExpired(ctx)))
				f.CheckEntries(local)
				require.NoError(t, require.Value(local.Store.Prove(5)).VerifyInclusion())
				require.Equal(t, "the start and the minimum index", local.Store.GetStart().LogSize+local.Store.GetMinIndex(), 0)
				require.Equal(t, "the first snapshot", local.Store.ListSnapshots()[0], f.keeper.Store.ListSnapshots()[0])
			}
			require.Equal(t, "the start after a restart", f.OpenLedger(existingDisk.Clone(3), ledgertest.NoSnapshotLag).Store.GetStart().LogSize, 0)
		})
	}
}

func TestHeldEntriesAreDeletedAgainAfterTheRelease(t *testing.T) {
	t.Parallel()
	f := newHeldFixture(t, ledgertest.NewHistory(t, 4), placeHold)
	require.NoError(t, f.newClient(t, f.Source, nil).FetchHeld(newTestContext(t)))
	f.CheckEntries(f.Source)
	f.Govern(certificate.Change{Kind: certificate.ChangeReleaseHold, LegalHold: "case"}).RunFor(state.DeletionNotice + 8*ledgertest.Day).DeleteExpired(f.Source)
	require.NoError(t, f.newClient(t, f.Source, nil).FetchHeld(newTestContext(t)))
	if start := f.Source.Store.GetStart().LogSize; start < f.retainedIndex/2 || f.Source.Store.HasSegmentBefore(start) {
		t.Fatalf("the log starts at index %d, expected no segment before about %d", start, f.retainedIndex)
	}
}

func TestDeletedEntriesStayDeletedWithoutAHold(t *testing.T) {
	t.Parallel()
	f := newHeldFixture(t, ledgertest.NewHistory(t, 4))
	client := f.newClient(t, f.Source, func(r request, honest [][]byte) [][]byte {
		t.Errorf("the keeper has received the request %v, expected none", r)
		return honest
	})
	require.NoError(t, client.FetchHeld(newTestContext(t)))
	f.CheckRetained(f.Source, f.retainedIndex)
}

func TestFalseOfferOfHeldEntriesChangesNothing(t *testing.T) {
	t.Parallel()
	f := newHeldFixture(t, ledgertest.NewHistory(t, 4).Grow(200).CertifySearchIndex(), placeHold)
	other := NewServer(ledgertest.NewHistory(t, 4).Grow(1200).Source, 1<<40)
	for name, alter := range map[string]func(r request, honest [][]byte) [][]byte{
		"no frames": func(r request, honest [][]byte) [][]byte {
			if r.kind == requestFrames {
				return nil
			}
			return honest
		},
		"another log": func(r request, honest [][]byte) [][]byte {
			if r.kind == requestFrames {
				return listChunks(other, r)
			}
			return honest
		},
		"a changed summary": func(r request, honest [][]byte) [][]byte {
			if r.kind == requestSummary {
				honest[0][len(honest[0])-1]++
			}
			if r.kind == requestSegment && r.first+1 == f.Source.Store.GetStart().BlockCount {
				return nil
			}
			return honest
		},
	} {
		t.Log(name)
		local, _ := f.cloneSource()
		require.NoError(t, f.newClient(t, local, alter).FetchHeld(newTestContext(t)))
		f.CheckRetained(local, f.retainedIndex)
		require.Equal(t, "the start", local.Store.GetStart(), f.Source.Store.GetStart())
	}
}

func TestHeldSegmentsWithoutTheirEdgeAreKeptBeforeTheStart(t *testing.T) {
	t.Parallel()
	f, ctx := newHeldFixture(t, ledgertest.NewHistory(t, 4), placeHold), newTestContext(t)
	keeperStore := f.keeper.Store
	first := keeperStore.ListSealed()[3]
	keeperStore.SetDeletionLimit(func() certificate.Timestamp { return first.Start.Time })
	require.NoError(t, errors.Join(keeperStore.SetMinIndex(first.Start.LogSize), keeperStore.DeleteExpired(ctx, keeperStore.NewReader(ctx, nil).ReadEdgeHashes)))
	require.NoError(t, f.newClient(t, f.Source, func(r request, honest [][]byte) [][]byte {
		if r.kind == requestEdge {
			return [][]byte{make([]byte, len(honest[0]))}
		}
		return honest
	}).FetchHeld(ctx))
	f.DeleteExpired(f.Source)
	require.Equal(t, "the first segment", f.Source.Store.ListSealed()[0], first)
	require.Equal(t, "whether the start follows it", f.Source.Store.GetStart().LogSize > first.Start.LogSize, true)

	require.NoError(t, f.newClient(t, f.Source, nil).FetchHeld(ctx))
	require.Equal(t, "the start with the right edge", f.Source.Store.GetStart(), first.Start)
	f.CheckRetained(f.Source, f.retainedIndex)
}

// The keeper lacks the segment before the others' start, so no hash links its older ones to their log.
func TestMemberFetchesHeldSegmentsBeforeAHole(t *testing.T) {
	t.Parallel()
	f, ctx := newHeldFixture(t, ledgertest.NewHistory(t, 4).Grow(200).CertifySearchIndex(), placeHold), newTestContext(t)
	start, sealed := f.Source.Store.GetStart(), f.keeper.Store.ListSealed()
	holeIndex := slices.IndexFunc(sealed, func(candidate logstore.SealedSegment) bool { return candidate.End == start })
	require.NoError(t, f.keeper.Close())
	require.NoError(t, f.keeperDisk.Remove(ledgertest.GetSegmentPath(t, f.keeperDisk, len(sealed)-1-holeIndex)))
	f.keeper = f.OpenLedger(f.keeperDisk, ledgertest.NoSnapshotLag)
	client := f.newClient(t, f.Source, nil)
	require.NoError(t, errors.Join(client.FetchHeld(ctx), client.DeleteExpired(ctx)))
	roots := f.Source.Machine.Directory().ListSearchRoots()
	endIndex := roots[len(roots)-1].EndIndex
	require.Equal(t, "whether the entries are the council's", slices.EqualFunc(require.Value(f.Source.Store.ReadEntries(0, endIndex)), f.Chain.Entries[:endIndex], bytes.Equal), true)
	require.Equal(t, "the start", f.Source.Store.GetStart(), start)
	require.Equal(t, "the number of gaps", len(f.Source.Store.Gaps()), 0)
}

func TestMemberFetchesHeldEntriesFromARetiringMachine(t *testing.T) {
	t.Parallel()
	f := newHeldFixture(t, ledgertest.NewHistory(t, 7), placeHold)
	f.RotateKeys(4).GrowKept(20)
	f.checkFetchFromRemovedKeeper(t)
}

func TestMemberFetchesHeldEntriesFromAMachineThatWasDownDuringTheVerification(t *testing.T) {
	t.Parallel()
	f := newHeldFixture(t, ledgertest.NewHistory(t, 7), placeHold)
	f.RotateKeys(4).GrowKept(20).VerifyMembership()
	require.Equal(t, "the verified sequence", f.Source.Machine.Directory().GetVerifiedSequence(), 1)
	f.checkFetchFromRemovedKeeper(t)
}

func (f *heldFixture) checkFetchFromRemovedKeeper(t *testing.T) {
	client, keeperNetwork := newNetwork(t, f.Source).newClient(f.Source), newNetwork(t, f.keeper)
	client.config.OpenRemovedMemberStream = func(ctx context.Context, to certificate.Member) (net.Conn, error) {
		if to.ID != 6 {
			return nil, net.ErrClosed
		}
		return keeperNetwork.openStream(ctx, to.ID)
	}
	require.NoError(t, client.FetchHeld(newTestContext(t)))
	f.CheckEntries(f.Source)
}

func TestCrashAtEveryStepOfAFetchOfHeldEntriesLeavesNoGap(t *testing.T) {
	t.Parallel()
	f := newHeldFixture(t, ledgertest.NewHistory(t, 4), placeHold)
	for operationCount := range 40 { // over two segments
		local, fileSystem := f.cloneSource()
		fileSystem.FailAfter(operationCount)
		_ = f.newClient(t, local, nil).FetchHeld(newTestContext(t))
		fileSystem.Crash(memdisk.LoseUnsynced)
		local = f.OpenLedger(fileSystem, ledgertest.NoSnapshotLag)
		require.Equal(t, "the number of gaps", len(local.Store.Gaps()), 0)
		require.NoError(t, f.newClient(t, local, nil).FetchHeld(newTestContext(t)))
		f.CheckEntries(local)
		require.Equal(t, "the start", local.Store.GetStart().LogSize, 0)
	}
}

// An earlier deletion has taken the hash tiles of the archive's first segment, so that one stays before the start.
func TestMemberFetchesTheSnapshotsOfHeldSegmentsFromTheArchive(t *testing.T) {
	t.Parallel()
	f, ctx := newHeldFixture(t, ledgertest.NewHistory(t, 4), placeHold), newTestContext(t)
	archived := f.keeper.Store
	first := archived.ListSealed()[3]
	archived.SetDeletionLimit(func() certificate.Timestamp { return first.Start.Time })
	require.NoError(t, errors.Join(archived.SetMinIndex(first.Start.LogSize), archived.DeleteExpired(ctx, archived.NewReader(ctx, nil).ReadEdgeHashes)))
	f.Source.Store.SetArchive(archived, f.Source.VerifyLinkedQC)
	client := newNetwork(t, f.Source).newClient(f.Source)
	client.config.ReadArchivedSnapshot = func(_ context.Context, firstIndex, endIndex uint64) (uint64, []byte, error) {
		before, _ := archived.ListSnapshots().Split(endIndex)
		if len(before) == 0 || before[len(before)-1].DigestIndex < firstIndex {
			return 0, nil, segment.ErrUnavailable
		}
		data, err := archived.ReadSnapshot(before[len(before)-1])
		return before[len(before)-1].DigestIndex, data, err
	}
	require.NoError(t, client.FetchHeld(ctx))
	require.Equal(t, "the first segment", f.Source.Store.ListSealed()[0], first)
	require.Equal(t, "whether the start follows it", f.Source.Store.GetStart().LogSize > first.Start.LogSize, true)
	_, candidates := archived.ListSnapshots().Split(first.Start.LogSize)
	baseIndex := slices.IndexFunc(candidates, func(kept logstore.KeptSnapshot) bool {
		return require.Value(state.ParseSnapshotHeader(require.Value(archived.ReadSnapshot(kept)))).FirstNeededIndex >= first.Start.LogSize
	})
	require.Equal(t, "the first snapshot", f.Source.Store.ListSnapshots()[0], candidates[baseIndex])
}

// The keeper has evicted a segment that the others have deleted, together with its object.
func TestStartPassesAnEvictedSegmentThatIsLostUnderAHold(t *testing.T) {
	t.Parallel()
	f, ctx := newHeldFixture(t, ledgertest.NewHistory(t, 4), placeHold), newTestContext(t)
	store, archive := f.keeper.Store, f.OpenLedger(f.keeperDisk.Clone(3), ledgertest.NoSnapshotLag).Store
	lost, sealedCount := store.ListSealed()[2].SegmentRange, len(store.ListSealed())
	store.SetArchive(archive, f.keeper.VerifyLinkedQC)
	require.NoError(t, store.Evict(ctx, lost, ledgertest.NewArchivedCopy(archive)))
	store.ReportDamagedCopy(lost, lost.Start.BlockCount, segment.ErrUnavailable)
	require.NoError(t, newNetwork(t, f.Source).newClient(f.keeper).DeleteExpired(ctx))
	start := f.Source.Store.GetStart()
	require.Equal(t, "the start", store.GetStart(), start)
	require.Equal(t, "the number of segments", len(store.ListSealed()), sealedCount)
	require.Equal(t, "the number that the archive must have", len(store.ListSealedExceptLost()), sealedCount-1)
	require.Equal(t, "the held ranges", segment.FormatHeightRanges(store.ListHeldRanges(start.BlockCount)),
		segment.FormatHeightRanges([]segment.HeightRange{{End: lost.Start.BlockCount}, {Start: lost.End.BlockCount, End: start.BlockCount}}))
}

// fetchFromArchiveWithHoles fetches the held segments from a copy of the keeper's log, as the archive, without those that isLost
// selects, also by their distance from the start. It returns the archived ones that a search root covers. readSummary replaces the archive's summaries.
func (f *heldFixture) fetchFromArchiveWithHoles(t *testing.T, isLost func(distance int, candidate segment.SegmentRange) bool, readSummary func(honest []byte) ([]byte, error)) (kept []segment.SegmentRange) {
	start, sealed := f.Source.Store.GetStart(), f.keeper.Store.ListSealed()
	roots := f.Source.Machine.Directory().ListSearchRoots()
	lastIndex := slices.IndexFunc(sealed, func(candidate logstore.SealedSegment) bool { return candidate.End == start })
	require.NoError(t, f.keeper.Close())
	var archived []segment.SegmentRange
	for index, candidate := range sealed[:lastIndex+1] {
		if isLost(lastIndex-index, candidate.SegmentRange) {
			require.NoError(t, f.keeperDisk.Remove(ledgertest.GetSegmentPath(t, f.keeperDisk, len(sealed)-1-index)))
			continue
		}
		archived = append(archived, candidate.SegmentRange)
		if candidate.End.BlockCount <= searchindex.GetEndHeight(roots) {
			kept = append(kept, candidate.SegmentRange)
		}
	}
	f.Source.Store.SetArchive(f.OpenLedger(f.keeperDisk, ledgertest.NoSnapshotLag).Store, f.Source.VerifyLinkedQC)
	client := newNetwork(t, f.Source).newClient(f.Source)
	client.config.BuildSummary = searchindex.BuildSummary
	client.config.ListArchivedSegments = func(_ context.Context, firstHeight, lastHeight uint64) ([]segment.SegmentRange, error) {
		return slices.DeleteFunc(slices.Clone(archived), func(candidate segment.SegmentRange) bool {
			return candidate.Start.BlockCount < firstHeight || candidate.End.BlockCount > lastHeight+1
		}), nil
	}
	client.config.ReadArchivedSummary = func(_ context.Context, segmentRange segment.SegmentRange) ([]byte, error) {
		return readSummary(require.Value(getSearchIndexes(f.keeperDisk).ReadSummary(roots, segmentRange.Start.BlockCount)))
	}
	require.NoError(t, errors.Join(client.FetchHeld(newTestContext(t)), client.DeleteExpired(newTestContext(t))))
	require.Equal(t, "the start", f.Source.Store.GetStart(), start)
	require.Equal(t, "the number of gaps", len(f.Source.Store.Gaps()), 0)
	return kept
}

// No hash links an object to the log across a lost one.
func TestMemberFetchesHeldObjectsOfTheArchiveBeforeAHole(t *testing.T) {
	t.Parallel()
	for name, readSummary := range map[string]func(honest []byte) ([]byte, error){
		"with summaries":         func(honest []byte) ([]byte, error) { return honest, nil },
		"without summaries":      func([]byte) ([]byte, error) { return nil, segment.ErrUnavailable },
		"with changed summaries": func(honest []byte) ([]byte, error) { honest[len(honest)-1]++; return honest, nil },
	} {
		for _, holeInterval := range []int{3, math.MaxInt} {
			isLost := func(distance int, _ segment.SegmentRange) bool { return distance%holeInterval == 0 }
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				f := newHeldFixture(t, ledgertest.NewHistory(t, 4).Grow(200).CertifySearchIndex(), placeHold)
				kept := f.fetchFromArchiveWithHoles(t, isLost, readSummary)
				require.Equal(t, "whether the archive has several certified segments", len(kept) > 1, true)
				for _, segmentRange := range kept {
					first, end := segmentRange.Start.LogSize, segmentRange.End.LogSize
					entries, err := f.Source.Store.ReadEntries(first, end)
					require.NoError(t, err)
					require.Equal(t, "whether the entries are the council's", slices.EqualFunc(entries, f.Chain.Entries[first:end], bytes.Equal), true)
				}
			})
		}
	}
}

// fetchCitingObject reads a cancellation from the archive's last object before a hole. It cites a proposal of an earlier segment.
func fetchCitingObject(t *testing.T, hasSummaries, hasEarlierObjects bool) error {
	h := ledgertest.NewHistory(t, 4).Grow(50)
	proposal := require.Value(certificate.NewGovernanceRequests(certificate.ChangeSet{{Kind: certificate.ChangeSetRetention, Value: 2557}}, ""))[0]
	h.CommitBlock(proposal)
	h.Grow(100).CommitBlock(&certificate.Request{Kind: certificate.RequestCancel, Target: proposal.AsTarget()})
	index := h.Chain.Tip.LogSize - 1
	for !require.Value(certificate.ParseEntry(h.Chain.Entries[index])).Kind.HasRequest() {
		index--
	}
	f := newHeldFixture(t, h.Grow(100).CertifySearchIndex(), placeHold)
	f.fetchFromArchiveWithHoles(t, func(_ int, candidate segment.SegmentRange) bool {
		return candidate.Start.LogSize > index || candidate.End.LogSize <= index && !hasEarlierObjects
	}, func(honest []byte) ([]byte, error) {
		if !hasSummaries {
			return nil, segment.ErrUnavailable
		}
		return honest, nil
	})
	_, err := f.Source.Store.ReadEntries(index, index+1)
	return err
}

func TestMemberFetchesAHeldObjectThatCitesAnEarlierSegment(t *testing.T) {
	t.Parallel()
	require.NoError(t, fetchCitingObject(t, true, false))
	require.NoError(t, fetchCitingObject(t, false, true))
}

// An earlier release has uploaded no summary, and computing one needs the deleted entry.
func TestMemberFetchesAHeldObjectThatCitesADeletedEntryWithoutItsSummary(t *testing.T) {
	t.Parallel()
	require.ExpectFailure(t, "the retention has ended", fetchCitingObject(t, false, false))
}
