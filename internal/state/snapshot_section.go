package state

import (
	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/internal/codec"
)

// snapshotSection is a part of the state from Rules5 on. A snapshot holds the
// sections that are not empty, in the order of snapshotSections:
//
//	sections = (name: bytes8 ‖ body)* ‖ 0: u8
//
// Each section's declaration gives the format of its body.
type snapshotSection struct {
	name string
	// countRows returns 0 if the section is empty. Other results estimate the time to hash it.
	countRows func(*Directory) int
	// A section has write, or writeRows if its body can exceed a few MiB.
	write     func(*Directory, *cryptobyte.Builder)
	writeRows func(*Directory, *codec.Stream)
	read      func(*Directory, *cryptobyte.String) bool
	// fork, which may be nil, makes the section of a copied Directory modifiable, and removes its expired rows.
	fork func(*Directory)
}

// snapshotSections is sorted by name.
var snapshotSections = []snapshotSection{
	approverScanLengthSection,
	approverScanReportSection,
	displacedUseSection,
	fleetAttemptSection,
	keyActivationSection,
	logVerificationSection,
	openAttemptSection,
	operationStartSection,
	overflowAttemptSection,
	proposalCheckSection,
	provenApprovalSection,
	recentApprovalSection,
	recheckStatementSection,
	retentionSection,
	rules5IndexSection,
	searchRootSection,
	singleUseSection,
	discontinuityIndexSection,
	discontinuityReportSection,
	timeLagSection,
	timeLagReportSection,
	timeLeadSection,
	timeStepSection,
	newUnacknowledgedSection("unacknowledged_large", largeUses),
	newUnacknowledgedSection("unacknowledged_small", smallUses),
}

// newTableSection returns the section whose body is table<V>.
func newTableSection[V any](name string, getTable func(*Directory) *table[V],
	writeValue func(*V, *cryptobyte.Builder), readValue func(*V, *cryptobyte.String) bool,
) snapshotSection {
	return snapshotSection{
		name:      name,
		countRows: func(d *Directory) int { return getTable(d).countRows() },
		writeRows: func(d *Directory, stream *codec.Stream) {
			var value V // outside the loop, since it escapes
			getTable(d).write(stream, func(found V) {
				value = found
				writeValue(&value, stream.Builder)
			})
		},
		read: func(d *Directory, input *cryptobyte.String) bool {
			return getTable(d).read(input, func(value *V) bool { return readValue(value, input) })
		},
		fork: func(d *Directory) { shareAndPrune(getTable(d), d) },
	}
}

func (d *Directory) forkSections() {
	for _, section := range snapshotSections {
		if section.fork != nil {
			section.fork(d)
		}
	}
}

func (d *Directory) countSectionRows() (rowCount int) {
	for _, section := range snapshotSections {
		rowCount += section.countRows(d)
	}
	return rowCount
}

func (d *Directory) writeSections(stream *codec.Stream) {
	for _, section := range snapshotSections {
		if section.countRows(d) == 0 {
			continue
		}
		codec.AddString8(stream.Builder, section.name)
		if section.writeRows != nil {
			section.writeRows(d, stream)
		} else {
			section.write(d, stream.Builder)
		}
	}
	stream.AddUint8(0)
}

// readSections refuses a section that is unknown, out of order or empty.
func (d *Directory) readSections(input *cryptobyte.String) bool {
	var name string
	if !codec.ReadString8(input, &name) {
		return false
	}
	for _, section := range snapshotSections {
		if section.name != name {
			continue
		}
		if !section.read(d, input) || section.countRows(d) == 0 || !codec.ReadString8(input, &name) {
			return false
		}
	}
	return name == ""
}
