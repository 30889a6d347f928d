package enforce

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
)

// pinCache holds the last valid council file, since parsing one verifies a QC for every membership change.
type pinCache struct {
	mutex   sync.Mutex
	data    []byte
	council *certificate.Council
}

// loadCouncil is certificate.LoadCouncil, and parses the file only if its bytes have changed. Concurrent calls share that work.
func (c *pinCache) loadCouncil(path string) (*certificate.Council, error) {
	data, err := codec.ReadFile(path, codec.MaxInputSize)
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.council == nil || !bytes.Equal(data, c.data) {
		council, err := certificate.ParseCouncil(data)
		if err != nil {
			return nil, fmt.Errorf("council file %s: %w", path, err)
		}
		c.data, c.council = data, council
	}
	return c.council, nil
}
