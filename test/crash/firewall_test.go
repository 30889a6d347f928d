package crash

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestMemberFollowsMissedRotationWithoutAPIPorts(t *testing.T) {
	source := newTemplate(t)
	for name, rotatedIDs := range map[string][]certificate.MemberID{"keys of two peers": {0, 1}, "all keys": allIDs} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, peerIDs := startCouncil(t, source, 0), []certificate.MemberID{0, 1, 3}
			c.closeAPIPortsToMembers()
			c.stopMembers(victimID)
			c.rotateKeys(rotatedIDs...)
			var latest *certificate.Council
			for _, id := range peerIDs {
				require.WaitUntil(t, counciltest.Timeout, "council.json has the committed change", func() bool {
					latest = require.Value(certificate.LoadCouncil(filepath.Join(c.nodes[id].directory.Path, memberdir.CouncilFile)))
					return latest.Membership().Sequence() == 1
				})
			}
			c.stopMembers(peerIDs...)
			for _, id := range peerIDs {
				_, _, err := c.nodes[id].directory.PruneKeys(latest)
				require.NoError(t, err)
			}
			c.startMembers(allIDs...)
			c.checkRecovery(1, allIDs...)
		})
	}
}

// The victim has only its new keys, and a membership that names its old ones, as a new machine has.
func TestMemberLearnsOfItsAdmissionWithoutAPIPorts(t *testing.T) {
	t.Parallel()
	c := startCouncil(t, newTemplate(t), 0)
	c.closeAPIPortsToMembers()
	c.stopMembers(victimID)
	c.rotateKeys(victimID)
	var latest *certificate.Council
	require.WaitUntil(t, counciltest.Timeout, "council.json has the committed change", func() bool {
		latest = require.Value(certificate.LoadCouncil(filepath.Join(c.nodes[0].directory.Path, memberdir.CouncilFile)))
		return latest.Membership().Sequence() == 1
	})
	_, _, err := c.nodes[victimID].directory.PruneKeys(latest)
	require.NoError(t, err)
	c.replaceDisk(victimID, 1)
	c.startMembers(victimID)
	c.checkRecovery(1, allIDs...)
}

func (c *council) closeAPIPortsToMembers() {
	c.route.Store(new(routeFunc(func(ctx context.Context, _ certificate.MemberID, to certificate.Member) (net.Conn, error) {
		if to.PeerAddress == to.APIAddress {
			return nil, os.ErrPermission
		}
		return c.network.dial(ctx, to.PeerAddress)
	})))
}
