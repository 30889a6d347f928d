package enforce

import (
	"bytes"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/pinfile"
)

// maxTimestampGranularity is that of the coarsest file system. Two writes within it can leave a file the same modification time.
const maxTimestampGranularity = 2 * time.Second

// pinCache holds the last valid council file, since parsing one verifies a QC for every membership change.
type pinCache struct {
	mutex   sync.Mutex
	data    []byte
	council *certificate.Council
	// fileInfo describes the file that held data. It is nil if a later write could have left it unchanged.
	fileInfo     os.FileInfo
	confirmation pinfile.Confirmation
}

// loadCouncil is certificate.LoadCouncil. It reads the file only if that may have changed,
// and parses it only if its bytes have. Concurrent calls share that work.
func (c *pinCache) loadCouncil(path string) (*certificate.Council, error) {
	now := time.Now()
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.fileInfo != nil && os.SameFile(info, c.fileInfo) && info.Size() == c.fileInfo.Size() && info.ModTime().Equal(c.fileInfo.ModTime()) {
		return c.council, nil
	}
	c.fileInfo = nil
	data, err := codec.ReadFile(path, codec.MaxInputSize)
	if err != nil {
		return nil, err
	}
	if c.council == nil || !bytes.Equal(data, c.data) {
		council, err := certificate.ParseCouncil(data)
		if err != nil {
			return nil, fmt.Errorf("council file %s: %w", path, err)
		}
		c.data, c.council = data, council
	}
	if now.Sub(info.ModTime()) > maxTimestampGranularity {
		c.fileInfo = info
	}
	return c.council, nil
}

// loadConfirmation is pinfile.LoadConfirmation. It reads no file while the last record is
// younger than renewalAge, since a newer one would change neither a refusal nor a renewal.
func (c *pinCache) loadConfirmation(path string, renewalAge time.Duration) pinfile.Confirmation {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if age := time.Since(c.confirmation.Time); age < 0 || age >= renewalAge || !c.isConfirmationOfCouncil() {
		c.confirmation = pinfile.LoadConfirmation(path)
	}
	return c.confirmation
}

// isConfirmationOfCouncil needs the mutex.
func (c *pinCache) isConfirmationOfCouncil() bool {
	return c.council != nil && c.council.Membership().Hash() == c.confirmation.MembershipHash
}
