package cli

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/pinfile"
)

// confirmationCache passes the confirmed membership from one run of `request` to the next. The members
// cannot afford f + 1 TLS handshakes for each request of an incident. The zero value caches nothing.
type confirmationCache struct {
	// path is that of a council file in the user's cache directory.
	path   string
	loaded client.Confirmation
}

// findConfirmationCache returns the cache that belongs to the file at councilPath while that holds pinned.
func findConfirmationCache(councilPath string, pinned *certificate.Council) confirmationCache {
	directory, directoryErr := os.UserCacheDir()
	councilPath, pathErr := filepath.Abs(councilPath)
	if directoryErr != nil || pathErr != nil {
		return confirmationCache{}
	}
	digest := sha256.Sum256(fmt.Appendln(nil, pinned.ID(), pinned.Membership().Hash(), councilPath))
	return confirmationCache{path: filepath.Join(directory, "bulwark", fmt.Sprintf("%x%s", digest[:16], membershipCacheSuffix))}
}

// newClient is client.New with the cached membership changes and their confirmation.
func (c *confirmationCache) newClient(pinned *certificate.Council, options client.Options) *client.Client {
	if c.path == "" {
		return client.New(pinned, options)
	}
	c.loaded = client.Confirmation(pinfile.LoadConfirmation(c.path))
	options.Confirmation = c.loaded
	councilClient := client.New(pinned, options)
	cached, err := certificate.LoadCouncil(c.path)
	if err == nil {
		err = councilClient.Follow(cached)
	}
	if err != nil {
		_ = os.Remove(c.path) // it may not exist
		c.loaded = client.Confirmation{}
	}
	return councilClient
}

// storeConfirmation ignores failures, which cost the next run only a confirmation.
func (c *confirmationCache) storeConfirmation(councilClient *client.Client) {
	confirmation, latest := councilClient.GetConfirmation(), councilClient.Council()
	if c.path != "" && confirmation != c.loaded && confirmation.MembershipHash == latest.Membership().Hash() && os.MkdirAll(filepath.Dir(c.path), 0o700) == nil {
		_, _ = pinfile.Store(c.path, latest, confirmation.Time)
	}
}
