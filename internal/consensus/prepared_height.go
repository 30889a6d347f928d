package consensus

// HasPreparedHeight reports whether this member's last prepare vote of the epoch is at height or above.
func (c *Core) HasPreparedHeight(height uint64) bool {
	vote := c.signer.Current().Prepare
	return vote != nil && vote.Height >= height
}
