package cli

import (
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/pinfile"
)

// confirmationCache passes the confirmed membership from one run of `request` to the next. The members
// cannot afford f + 1 TLS handshakes for each request of an incident. The zero value caches nothing.
type confirmationCache struct {
	file   *pinfile.Cache
	loaded client.Confirmation
}

// newClient is councilFlags.newClient with the cached membership changes and their confirmation.
func (c *confirmationCache) newClient(flags *councilFlags, options client.Options) *client.Client {
	c.file = new(pinfile.FindCache(flags.pinned))
	cached, confirmation := c.file.Load()
	c.loaded = client.Confirmation(confirmation)
	options.Confirmation = c.loaded
	councilClient := flags.newClient(options)
	_ = councilClient.Follow(cached) // it extends the pinned council
	return councilClient
}

// storeConfirmation ignores failures, which cost the next run only a confirmation.
func (c *confirmationCache) storeConfirmation(councilClient *client.Client) {
	confirmation, latest := councilClient.GetConfirmation(), councilClient.Council()
	if c.file != nil && confirmation != c.loaded && confirmation.MembershipHash == latest.Membership().Hash() {
		_ = c.file.Store(latest, confirmation.Time)
	}
}
