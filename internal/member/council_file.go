package member

import (
	"path/filepath"
	"time"

	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/pinfile"
)

const (
	councilFileInterval      = 100 * time.Millisecond
	councilFileRetryInterval = time.Minute
)

// updateCouncilFile adds each membership change to council.json in the member's directory. A member
// that loses its data directory then neither trusts retired keys again nor forgets its peers.
func (m *member) updateCouncilFile() error {
	path, stored := filepath.Join(m.directory.Path, memberdir.CouncilFile), m.directory.Council
	for ; m.ctx.Err() == nil; m.sleep(councilFileInterval) {
		council := m.ledger.Council()
		if council == stored {
			continue
		}
		if err := m.syncStore(); err != nil { // a change is never stored before its block
			return err
		}
		if _, err := pinfile.Store(path, council, time.Time{}); err != nil {
			m.logger.Error("cannot update council.json; after a loss of the data directory, this member would need a current one", "error", err)
			m.sleep(councilFileRetryInterval)
			continue
		}
		stored = council
	}
	return nil
}
