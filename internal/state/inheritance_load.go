package state

import (
	"errors"
	"fmt"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
)

// A successor council's genesis holds the link to a chain of parts, and each block
// starts with the next part until none remains. Until then:
//
//  1. A block without the whole next part is invalid, so a leader can neither alter
//     nor withhold one and stay the leader. A voter needs only the link to check that.
//  2. No key is usable, since its revocation may be in a later part.
//  3. No snapshot is taken, so a snapshot needs no link.
//  4. The rules version stays the same, because its switch may derive rows from the whole state.

// ErrLoading means that a successor council has yet to load a part of its inherited state.
var ErrLoading = errors.New("the council is loading the state of its predecessor")

// IsLoading reports whether d lacks a part of the inherited state.
func (d *Directory) IsLoading() bool { return d.inheritance.RemainingCount > 0 }

// CountRemainingParts returns the number of parts of the inherited state that d lacks.
func (d *Directory) CountRemainingParts() int { return int(d.inheritance.RemainingCount) }

// CheckLoaded returns ErrLoading, with the progress, if IsLoading.
func (d *Directory) CheckLoaded() error {
	if !d.IsLoading() {
		return nil
	}
	return fmt.Errorf("%w, with %d blocks to go", ErrLoading, d.inheritance.RemainingCount)
}

// SetInheritedParts gives m the parts that Build needs while the state IsLoading.
// They must have passed CheckParts of the link in the genesis. m releases them once it has committed the last.
func (m *Machine) SetInheritedParts(parts [][]byte) { m.inheritedParts = parts }

// CanBuild reports whether m has the parts that Build needs, if any.
func (m *Machine) CanBuild() bool { return m.inheritedParts != nil || !m.Directory().IsLoading() }

// GetNextInheritedPart returns the part with which the block after the committed state starts, or nil. It requires CanBuild.
func (m *Machine) GetNextInheritedPart() []byte {
	if remainingCount := m.Directory().CountRemainingParts(); remainingCount > 0 {
		return m.inheritedParts[len(m.inheritedParts)-remainingCount]
	}
	return nil
}

// buildInheritedPart starts a new block with the next part, if one remains.
func (m *Machine) buildInheritedPart(e *executor) {
	if !e.IsLoading() {
		return
	}
	err := e.addInheritedPart(m.inheritedParts[len(m.inheritedParts)-e.CountRemainingParts()])
	if err != nil {
		panic("state: Build: " + err.Error())
	}
}

// recomputeInheritedPart starts the block with the next part, if one remains, which it takes from entries.
func (e *executor) recomputeInheritedPart(entries [][]byte) error {
	if !e.IsLoading() {
		return nil
	}
	return e.addInheritedPart(certificate.JoinInheritancePart(entries))
}

// replayInheritedPart applies the part with which entries start, if one remains.
func (e *executor) replayInheritedPart(entries [][]byte) error {
	if !e.IsLoading() {
		return nil
	}
	return e.applyInheritedPart(certificate.JoinInheritancePart(entries))
}

func (e *executor) addInheritedPart(part []byte) error {
	err := e.applyInheritedPart(part)
	if err != nil {
		return err
	}
	for payload := range slices.Chunk(part, certificate.PartSize) {
		e.addEntry(&certificate.Entry{Kind: certificate.EntryInheritance, Payload: payload})
	}
	return nil
}

// applyInheritedPart checks the digest first, so that it parses only what the genesis commits to.
func (e *executor) applyInheritedPart(encoded []byte) error {
	next, err := e.inheritance.Follow(encoded)
	if err != nil {
		return &EntryError{e.logSize, err}
	}
	part, err := certificate.ParseInheritancePart(encoded)
	if err != nil {
		return &EntryError{e.logSize, err}
	}
	e.registry = e.cloneRegistry()
	for i := range part.Changes {
		err = e.registry.applyChange(&part.Changes[i])
		if err != nil {
			return &EntryError{e.logSize, &ChangeError{i, &part.Changes[i], err}}
		}
	}
	for i := range part.Rows {
		inherited := &part.Rows[i]
		err = inheritedTables[inherited.Kind].loadRow(e.Directory, inherited)
		if err != nil {
			return &EntryError{e.logSize, fmt.Errorf("inherited %s %q: %w", inherited.Kind, inherited.Key, err)}
		}
	}
	e.inheritance = next
	return nil
}

// checkInheritanceEntry is all that an inheritance entry does, since its block has applied the whole part.
func (e *executor) checkInheritanceEntry() error {
	if !e.base.IsLoading() {
		return errors.New("no part of an inherited state remains")
	}
	return nil
}
