package cli

import (
	"time"

	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/pinfile"
)

// confirmationCache passes the membership changes from one command to the next. For `request` it also passes their
// confirmation: the members cannot afford f + 1 TLS handshakes for each request of an incident. The zero value caches nothing.
type confirmationCache struct {
	file              *pinfile.Cache
	omitsConfirmation bool
	loaded            client.Confirmation
	loadedSequence    uint64
}

// newClient is councilFlags.newClient with the cached membership changes.
func (c *confirmationCache) newClient(flags *councilFlags, options client.Options) *client.Client {
	c.file = new(pinfile.FindCache(flags.pinned))
	cached, confirmation := c.file.Load()
	c.loaded, c.loadedSequence = client.Confirmation(confirmation), cached.Membership().Sequence()
	if !c.omitsConfirmation {
		options.Confirmation = c.loaded
	}
	councilClient := flags.newClient(options)
	_ = councilClient.Follow(cached) // it extends the pinned council
	return councilClient
}

// storeConfirmation ignores failures, which cost the next run only a confirmation.
func (c *confirmationCache) storeConfirmation(councilClient *client.Client) {
	if c.file == nil {
		return
	}
	confirmation, latest := councilClient.GetConfirmation(), councilClient.Council()
	hasFollowedChange := latest.Membership().Sequence() > c.loadedSequence
	isConfirmed := confirmation != c.loaded && confirmation.MembershipHash == latest.Membership().Hash()
	if isConfirmed && (!c.omitsConfirmation || hasFollowedChange) {
		_ = c.file.Store(latest, councilClient.DateConfirmation(confirmation.Time))
	} else if hasFollowedChange {
		_ = c.file.Store(latest, time.Time{})
	}
}
