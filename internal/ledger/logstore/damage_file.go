package logstore

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

const (
	knownDamageName = "known-damage"
	// damageLineFormat has a segment's first height, damage.isInArchive and damage.height. The file
	// needs no checksum: a wrong line causes one needless repair, and the scrub replaces a lost one.
	damageLineFormat = "%d %t %d\n"
)

// storeDamage makes the known damage durable, since a scrub can take weeks to find it again. It needs writeMutex.
func (s *Store) storeDamage() error {
	s.damageMutex.Lock()
	current := maps.Clone(s.damaged)
	s.damageMutex.Unlock()
	if maps.Equal(current, s.storedDamage) {
		return nil
	}
	s.storedDamage = current
	if len(current) == 0 {
		return errors.Join(s.removeIfPresent(s.getPath(knownDamageName)), s.fileSystem.SyncDirectory(s.directory))
	}
	var data []byte
	for _, firstHeight := range slices.Sorted(maps.Keys(current)) {
		data = fmt.Appendf(data, damageLineFormat, firstHeight, current[firstHeight].isInArchive, current[firstHeight].height)
	}
	return disk.WriteFileAtomically(s.fileSystem, s.getPath(knownDamageName), data)
}

// loadDamage records the damage that storeDamage wrote, for the segments that still exist.
func (s *Store) loadDamage() {
	data, err := disk.ReadFile(s.fileSystem, s.getPath(knownDamageName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.logger.Warn("cannot read the list of damaged segments; the scrub will find them again", "error", err)
	}
	s.storedDamage = parseDamage(data)
	for _, firstHeight := range slices.Sorted(maps.Keys(s.storedDamage)) {
		stored := s.storedDamage[firstHeight]
		segmentRange, found := s.view.Load().findWritten(segment.NewHeightTarget(firstHeight))
		if found && segmentRange.Start.BlockCount == firstHeight && (!stored.isInArchive || segment.NewHeightTarget(stored.height).IsWithin(segmentRange.Start, segmentRange.End)) {
			s.recordDamage(segmentRange, stored, errors.New("the damage was found before the last restart"))
		}
	}
}

// parseDamage skips a malformed line.
func parseDamage(data []byte) map[uint64]damage {
	byFirstHeight := make(map[uint64]damage)
	for line := range strings.Lines(string(data)) {
		var firstHeight uint64
		var stored damage
		if _, err := fmt.Sscanf(line, damageLineFormat, &firstHeight, &stored.isInArchive, &stored.height); err == nil {
			byFirstHeight[firstHeight] = stored
		}
	}
	return byFirstHeight
}
