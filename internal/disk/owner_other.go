//go:build !unix

package disk

// FindOwner finds none, because this system has no numeric user IDs.
func FindOwner(string) (userID int, isKnown bool) { return 0, false }
