package state

import (
	"cmp"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
)

// A part ends once it reaches either limit. Every member loads it on its consensus
// goroutine, so together they keep that work below that of a block of MaxBlockCost.
const (
	inheritedPartSize      = 256 << 10
	inheritedPartItemCount = 2048
)

// Inheritance is the state that a successor council takes from its predecessor.
type Inheritance struct {
	// Settings has the rules version, the policy and the other values of bounded size. They go in
	// the genesis, since consensus needs the leader order, and a policy is slow to compile.
	Settings certificate.ChangeSet
	// Link commits to Parts, which are encoded, and which the successor loads in its first blocks.
	Link  certificate.InheritanceLink
	Parts [][]byte
}

// ExportInheritance returns the registry and the inheritedTables of d. It keeps the
// rules version, under which the policy is known to compile. The result depends only on d.
func (d *Directory) ExportInheritance() (*Inheritance, error) {
	err := d.CheckLoaded()
	if err != nil {
		return nil, err
	}
	inheritance := &Inheritance{Settings: certificate.ChangeSet{newRulesChange(d.Rules())}}
	var splitter partSplitter
	d.registry.visitChanges(func(batch certificate.ChangeSet) {
		for _, change := range batch {
			if change.Name == "" {
				inheritance.Settings = append(inheritance.Settings, change)
			} else {
				splitter.addChange(change)
			}
		}
	})
	for kind := certificate.InheritedLease; int(kind) < len(inheritedTables); kind++ {
		for inherited := range inheritedTables[kind].exportRows(d) {
			inherited.Kind = kind
			splitter.addRow(inherited)
		}
	}
	splitter.finishPart()
	inheritance.Link, inheritance.Parts = certificate.LinkInheritanceParts(splitter.parts), splitter.parts
	return inheritance, splitter.err
}

// partSplitter groups changes and rows into encoded parts that are not linked yet.
type partSplitter struct {
	parts       [][]byte
	current     certificate.InheritancePart
	currentSize int
	// err is the first error of an encoding.
	err error
}

func (s *partSplitter) addChange(change certificate.Change) {
	encoded, _ := certificate.ChangeSet{change}.Encode() // finishPart gets the same error
	s.current.Changes = append(s.current.Changes, change)
	s.countItem(len(encoded))
}

func (s *partSplitter) addRow(inherited certificate.InheritedRow) {
	s.current.Rows = append(s.current.Rows, inherited)
	s.countItem(len(codec.Encode(0, inherited.Write)))
}

func (s *partSplitter) countItem(size int) {
	s.currentSize += size
	if s.currentSize >= inheritedPartSize || len(s.current.Changes)+len(s.current.Rows) >= inheritedPartItemCount {
		s.finishPart()
	}
}

func (s *partSplitter) finishPart() {
	if s.currentSize == 0 {
		return
	}
	encoded, err := s.current.Encode()
	s.parts, s.err = append(s.parts, encoded), cmp.Or(s.err, err)
	s.current, s.currentSize = certificate.InheritancePart{}, 0
}
