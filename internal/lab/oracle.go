package lab

import (
	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/check"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
)

// loadOracle returns the oracle for the council in directory. The registry of a successor is not in its genesisEntries.
func loadOracle(directory string, genesisEntries [][]byte) (*check.Oracle, error) {
	link, err := certificate.ReadInheritanceLink(genesisEntries)
	if err != nil {
		return nil, err
	}
	if link.RemainingCount == 0 {
		return check.NewOracle(genesisEntries)
	}
	parts, err := memberdir.LoadInheritedState(directory, link)
	if err != nil {
		return nil, err
	}
	return check.NewOracle(genesisEntries, parts...)
}
