package crash

import (
	"bytes"
	"context"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const (
	victimID, faultyID = 2, 3
	// exposureTime is how long the victim reaches only the faulty member.
	exposureTime = 4 * time.Second
	// partitionTime outlasts a confirmation of 5 s, which the last block can renew for 5 s.
	partitionTime = 10 * time.Second
)

func (c *council) rotateKeys(ids ...certificate.MemberID) {
	pending, _ := c.proposeRotation(ids...)
	require.Value(c.approveGovernance(pending))
}

// startForger returns a second council that has the keys and the log of c, apart from the victim's.
func (c *council) startForger() *council {
	forger, otherIDs := startCouncil(c.t, c.template, 0), []certificate.MemberID{0, 1, faultyID}
	forger.stopMembers(allIDs...)
	c.stopMembers(otherIDs...)
	for _, id := range otherIDs {
		forger.replaceDisk(id, 0)
		source, destination := c.nodes[id], forger.nodes[id]
		for _, path := range source.disk.ListFiles() {
			copyPath := strings.Replace(path, source.directory.DataPath, destination.directory.DataPath, 1)
			require.NoError(c.t, destination.disk.MkdirAll(filepath.Dir(copyPath)))
			require.NoError(c.t, disk.WriteFileAtomically(destination.disk, copyPath, require.Value(disk.ReadFile(source.disk, path))))
		}
	}
	forger.startMembers(otherIDs...)
	c.startMembers(otherIDs...)
	return forger
}

// routeVictim has dialVictim open every connection from and to the victim.
func (c *council) routeVictim(dialVictim routeFunc) {
	c.route.Store(new(routeFunc(func(ctx context.Context, from certificate.MemberID, to certificate.Member) (net.Conn, error) {
		if from == victimID || to.ID == victimID {
			return dialVictim(ctx, from, to)
		}
		return c.network.dial(ctx, to.PeerAddress)
	})))
}

// isolateVictim leaves the victim running, without a connection. It first restarts it, to own its connections.
func (c *council) isolateVictim() {
	connected, disconnect := context.WithCancel(c.ctx)
	defer disconnect()
	c.stopMembers(victimID)
	c.routeVictim(func(ctx context.Context, _ certificate.MemberID, to certificate.Member) (net.Conn, error) {
		if connected.Err() != nil {
			return nil, os.ErrPermission
		}
		conn, err := c.network.dial(ctx, to.PeerAddress)
		if err == nil {
			context.AfterFunc(connected, func() { _ = conn.Close() })
		}
		return conn, err
	})
	c.startMembers(victimID)
	require.NoError(c.t, c.waitUntilVoting(allIDs...))
}

// exposeVictim runs the victim for exposureTime, in which forger answers for the faulty member and nobody else does. It then stops it.
func (c *council) exposeVictim(forger *council) {
	c.routeVictim(func(ctx context.Context, from certificate.MemberID, to certificate.Member) (net.Conn, error) {
		if from != victimID || to.ID != faultyID {
			return nil, os.ErrPermission
		}
		return forger.network.dial(ctx, to.PeerAddress)
	})
	if c.nodes[victimID].stop == nil {
		c.startMembers(victimID)
	}
	time.Sleep(exposureTime)
	forger.stopMembers(allIDs...)
	c.stopMembers(victimID)
	c.route.Store(nil)
}

func TestMemberThatMissedRotationAcceptsNothingFromOnePeer(t *testing.T) {
	source := newTemplate(t)
	for name, test := range map[string]struct{ isRunning, hasForgedTransition bool }{
		"forged blocks":                   {},
		"forged transition":               {hasForgedTransition: true},
		"forged blocks after a partition": {isRunning: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCouncil(t, source, 0)
			if test.isRunning {
				c.isolateVictim()
				time.Sleep(partitionTime)
			} else {
				c.stopMembers(victimID)
			}
			forger := c.startForger()
			c.rotateKeys(0, 1, faultyID)
			if require.NoError(t, forger.submitActions(3)); test.hasForgedTransition {
				forger.rotateKeys(0)
			}
			c.exposeVictim(forger)
			local := c.openLedger(victimID)
			if size, sequence := local.Store.Tip().Header.LogSize, local.Council().Membership().Sequence(); size >= forger.getCertifiedSize() || sequence != 0 {
				t.Fatalf("the victim has %d entries and membership %d, expected fewer than the forger's %d and membership 0", size, sequence, forger.getCertifiedSize())
			}
			c.startMembers(victimID)
			c.checkRecovery(1, allIDs...)
		})
	}
}

// Earlier releases stored the membership changes only in the data directory.
func TestMembershipChangesOutlastDataDirectory(t *testing.T) {
	c := startCouncil(t, newTemplate(t), 0)
	c.rotateKeys(allIDs...)
	path := filepath.Join(c.nodes[victimID].directory.Path, memberdir.CouncilFile)
	hasChange := func() bool { return require.Value(certificate.LoadCouncil(path)).Membership().Sequence() == 1 }
	require.WaitUntil(t, counciltest.Timeout, "council.json has the committed change", hasChange)
	c.stopMembers(allIDs...)
	expected := require.Value(os.ReadFile(path))

	require.NoError(t, provision.WriteCouncil(path, c.council))
	c.startMembers(victimID)
	require.WaitUntil(t, counciltest.Timeout, "council.json has the change from the data directory", hasChange)
	c.stopMembers(victimID)

	c.replaceDisk(victimID, 0)
	c.startMembers(allIDs...)
	c.checkRecovery(1, allIDs...)
	if actual := require.Value(os.ReadFile(path)); !bytes.Equal(actual, expected) {
		t.Errorf("council.json is %s, expected %s", actual, expected)
	}
}
