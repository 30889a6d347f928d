package notify

import (
	"fmt"
	"slices"
	"strings"

	"github.com/bulwark-council/bulwark/certificate"
)

// keyChange is one key that a proposal adds or revokes.
type keyChange struct {
	Kind        certificate.ChangeKind `json:"kind"`
	Owner       string                 `json:"owner"`
	Fingerprint string                 `json:"key"`
}

// listKeyChanges returns those of a governance request that is small enough for the help desk.
func listKeyChanges(request *certificate.Request) (keyChanges []keyChange) {
	if request.Kind != certificate.RequestGovernance || len(request.Payload) > certificate.MaxDelegatedChangeSize {
		return nil
	}
	changes, _ := certificate.ParseChangeSet(request.Payload) // the council has parsed it, unless it is in parts
	for _, change := range changes {
		if change.Kind == certificate.ChangeAddKeys || change.Kind == certificate.ChangeRevoke {
			for _, key := range change.Keys {
				keyChanges = append(keyChanges, keyChange{change.Kind, change.Name, key.Fingerprint()})
			}
		}
	}
	return keyChanges
}

func (c keyChange) formatLabel() string {
	if c.Kind == certificate.ChangeRevoke {
		return "Revokes a key of " + quoteText(c.Owner)
	}
	return "New key for " + quoteText(c.Owner)
}

// withLinks returns m with a link to its request in each of portals. A link holds no secret, so it opens only for those who may read the entry.
func (m message) withLinks(portals []string) *message {
	if m.Data.Kind == 0 || len(portals) == 0 {
		return &m
	}
	for _, origin := range portals {
		m.Data.Links = append(m.Data.Links, fmt.Sprintf("%s/?entry=%d", origin, m.Data.Index))
	}
	lines := strings.Split(m.Text, "\n")
	m.Text = strings.Join(slices.Insert(lines, len(lines)-1, "Open: "+strings.Join(m.Data.Links, " or ")), "\n")
	return &m
}
