package audit

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/mirror"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

func (m *Mirror) warnOfDamage(index uint64, cause error) {
	m.reader.config.OnWarning(fmt.Errorf("the mirror is damaged from index %d, and is being repaired: %w", index, cause))
}

// repairFiles checks the files of a scrubPlan, fills the gaps before the intact segments and the active file, and opens m.writer.
// It passes the error of each gap to onGap, which returns nil to leave that gap open.
func (m *Mirror) repairFiles(ctx context.Context, tip *certificate.Header, onGap func(error) error) error {
	m.closeWriter()
	m.scrub = m.loadScrubPlan()
	ranges, err := logstore.ListSegmentFiles(logstore.GetSegmentsPath(m.directory))
	if err != nil {
		return err
	}
	checks, err := m.checkSegments(ctx, ranges, m.selectSegments(ranges))
	if err != nil {
		return err
	}
	intact, err := m.listIntactSegments(checks)
	if err != nil {
		return err
	}
	m.checkSnapshots(m.selectSnapshots(checks))
	m.updateDigests(checks)
	last, err := m.findFirstParent(ctx, tip, intact)
	if err != nil {
		return err
	}
	if err := errors.Join(onGap(m.storeStartFiles(ctx, tip, &last)), m.saveManifest()); err != nil {
		return err
	}
	// Both neighbours of every gap are checked, so they have their headers.
	for i, segment := range intact {
		if segment.isChecked && (i == 0 || intact[i-1].isChecked) && segment.Parent != last {
			if err := onGap(m.fillGap(ctx, tip, &last, &segment.Parent)); err != nil {
				return err
			}
		}
		last = segment.Last
	}
	if last, err = m.fillGapBeforeActive(ctx, tip, &last); onGap(err) != nil {
		return err
	}
	m.writer, err = mirror.NewCopyWriter(m.directory, m.reader.layout, last, m.verifyQC, m.recordSegment)
	if err != nil {
		return err
	}
	if written, tail := m.writer.LastWritten(), m.manifest.LastFrame; tail != nil && getPositionAfterCopy(&written).Height < tail.FirstHeight() {
		m.warnOfDamage(written.LogSize, fmt.Errorf("its intact files end there, expected index %d", tail.FirstIndex()))
	}
	return nil
}

// listIntactSegments leaves a damaged file in place until its replacement is complete.
func (m *Mirror) listIntactSegments(checks []segmentCheck) (intact []segmentCheck, err error) {
	var end segment.Position
	m.damagedPaths, intact = nil, make([]segmentCheck, 0, len(checks))
	for _, segment := range checks {
		if segment.Start.BlockCount < end.BlockCount {
			return nil, m.explainConflict(segment.Start.BlockCount,
				fmt.Errorf("%s overlaps the segment before it; remove the one that does not belong to this mirror", segment.FileName()))
		}
		if segment.Start != end && segment.Start.BlockCount != m.manifest.StartHeight {
			m.warnOfDamage(end.LogSize, errors.New("a segment is missing"))
		}
		end = segment.End
		if damage, isDamage := errors.AsType[*logstore.CopyError](segment.err); isDamage {
			m.warnOfDamage(damage.Index, damage)
			path := filepath.Join(logstore.GetSegmentsPath(m.directory), segment.FileName())
			m.damagedPaths = append(m.damagedPaths, path)
			_ = os.Chtimes(path, time.Time{}, time.Now()) // so that every update checks it until it is repaired; if this fails, its turn does
		} else if segment.err != nil {
			return nil, segment.err
		} else {
			intact = append(intact, segment)
		}
	}
	return intact, nil
}

// fillGapBeforeActive writes the segments between the header previous and the active file, and returns the
// header that the active file must follow, also if the gap is unreadable. A CopyWriter truncates any other active file.
func (m *Mirror) fillGapBeforeActive(ctx context.Context, tip, previous *certificate.Header) (certificate.Header, error) {
	parent, err := mirror.ReadActiveParent(m.directory, m.reader.layout, m.verifyQC)
	intactHeight := getPositionAfterCopy(previous).Height
	if err == nil && getPositionAfterCopy(&parent).Height <= intactHeight {
		parent, err = m.fetchActiveParent(ctx, tip, intactHeight)
	}
	if err != nil || getPositionAfterCopy(&parent).Height <= intactHeight {
		return *previous, err
	}
	// Under retired keys the source may be the one with the forged header, which discardForgedFiles determines.
	if !m.reader.isUnderRetiredKeys(parent.Height) {
		if found, err := m.reader.readChunk(ctx, tip, parent.Height, parent.Height+1, readMode{salvaged: m.salvaged}); err != nil {
			return parent, err
		} else if found.last != parent {
			return *previous, nil
		}
	}
	m.warnOfDamage(previous.LogSize, fmt.Errorf("its intact segments end there, expected index %d", parent.LogSize))
	return parent, m.fillGap(ctx, tip, previous, &parent)
}

// fetchActiveParent returns the header before the active segment, for an active file that does not give it.
// The result is zero unless a segment's name or the manifest's tail shows that the segment starts above intactHeight.
func (m *Mirror) fetchActiveParent(ctx context.Context, tip *certificate.Header, intactHeight uint64) (parent certificate.Header, err error) {
	layout := m.reader.layout
	var height uint64
	ranges, err := logstore.ListSegmentFiles(logstore.GetSegmentsPath(m.directory))
	if len(ranges) > 0 {
		height = ranges[len(ranges)-1].End.BlockCount
	}
	if tail := m.manifest.LastFrame; tail != nil && layout.IsFirstOfSegment(tail) {
		height = max(height, tail.FirstHeight())
	}
	if err != nil || height <= intactHeight || height > tip.Height {
		return parent, err
	}
	first, err := m.reader.readChunk(ctx, tip, height, height+1, readMode{keepsFrames: true, salvaged: m.salvaged})
	if err == nil && first.frames[0].FirstHeight() == height && layout.IsFirstOfSegment(first.frames[0].Frame) {
		parent = first.frames[0].Parent
	}
	return parent, err
}

// fillGap writes the segments after the header previous, up to the header last.
func (m *Mirror) fillGap(ctx context.Context, tip, previous, last *certificate.Header) error {
	start, end := getPositionAfterCopy(previous), getPositionAfter(last)
	if start.Height >= end.Height {
		return m.explainConflict(last.Height,
			fmt.Errorf("the segments before and after index %d are of different logs; keep them as evidence, and remove both from the mirror", end.LogSize))
	}
	writer, err := mirror.NewCopyWriter(m.directory, m.reader.layout, *previous, nil, m.recordSegment)
	if err != nil {
		return err
	}
	if err = m.copyBlocks(ctx, &certificate.CertifiedHeader{Header: *tip}, writer, start, end, nil); err == nil {
		err = writer.FinishGap()
	}
	return errors.Join(err, writer.Close())
}

// checkOrigin refuses the files of another council or of an unknown membership, which a repair would take
// for damaged. It is for a mirror without a manifest, and reads the active file and the start of each segment.
func (m *Mirror) checkOrigin() error {
	segmentsPath := logstore.GetSegmentsPath(m.directory)
	ranges, err := logstore.ListSegmentFiles(segmentsPath)
	for i := 0; i < len(ranges) && err == nil; i++ {
		err = m.checkFrameOrigins(filepath.Join(segmentsPath, ranges[i].FileName()), 1)
	}
	if err == nil {
		err = m.checkFrameOrigins(logstore.GetActivePath(m.directory), math.MaxInt)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (m *Mirror) checkFrameOrigins(path string, maxFrameCount int) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // nothing is written
	council := m.reader.config.Council()
	for range maxFrameCount {
		var frame segment.Frame
		if data, readErr := segment.ReadFrame(file); readErr != nil || frame.Parse(data) != nil {
			break // the repair replaces what follows
		}
		if last := &frame.Last; last.CouncilID != council.ID() {
			return fmt.Errorf("%w in %s: it is of council %s, expected %s", mirror.ErrForeignMirror, m.directory, last.CouncilID, council.ID())
		} else if _, isKnown := council.FindMembership(last.MembershipHash); !isKnown && last.Height > 0 {
			return fmt.Errorf("%w in %s: height %d is of membership %s, which the source does not know", mirror.ErrForeignMirror, m.directory, last.Height, last.MembershipHash)
		}
	}
	return nil
}
