package crash

import (
	"bytes"
	"context"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const (
	victimID, faultyID = 2, 3
	// exposureTime is how long the victim reaches only the faulty member.
	exposureTime = 4 * time.Second
	// answerTime is how long the victim reaches only an honest member.
	answerTime           = time.Second
	confirmationLifetime = 5 * time.Second
	// partitionTime outlasts a confirmation, which the last block can renew once.
	partitionTime = 2 * confirmationLifetime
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

// isolateVictim leaves the victim running, without a connection.
func (c *council) isolateVictim() {
	disconnect := c.restartVictim(allIDs...)
	defer disconnect()
	require.NoError(c.t, c.waitUntilVoting(allIDs...))
}

// restartVictim lets the victim reach only peerIDs, until disconnect is called.
func (c *council) restartVictim(peerIDs ...certificate.MemberID) (disconnect func()) {
	connected, disconnect := context.WithCancel(c.ctx)
	c.stopMembers(victimID)
	c.routeVictim(func(ctx context.Context, from certificate.MemberID, to certificate.Member) (net.Conn, error) {
		if connected.Err() != nil || !slices.Contains(peerIDs, from) && !slices.Contains(peerIDs, to.ID) {
			return nil, os.ErrPermission
		}
		conn, err := c.network.dial(ctx, to.PeerAddress)
		if err == nil {
			context.AfterFunc(connected, func() { _ = conn.Close() })
		}
		return conn, err
	})
	c.startMembers(victimID)
	return disconnect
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
	for name, test := range map[string]struct{ isRunning, hasForgedTransition, hasOldAnswer bool }{
		"forged blocks":                     {},
		"forged transition":                 {hasForgedTransition: true},
		"forged blocks after a partition":   {isRunning: true},
		"forged blocks after an old answer": {hasOldAnswer: true},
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
			var answerExpiry time.Time
			if test.hasOldAnswer { // with the victim and the forger, member 0 completes a quorum
				disconnect := c.restartVictim(0)
				time.Sleep(answerTime)
				disconnect()
				answerExpiry = time.Now().Add(confirmationLifetime)
			}
			c.rotateKeys(0, 1, faultyID)
			time.Sleep(time.Until(answerExpiry))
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

func TestWipedMemberStoresBothCopiesOfTheMembershipChanges(t *testing.T) {
	c := startCouncil(t, newTemplate(t), 0)
	c.rotateKeys(allIDs...)
	victim := c.nodes[victimID]
	require.WaitUntil(t, counciltest.Timeout, "council.json has the committed change", func() bool {
		return require.Value(certificate.LoadCouncil(filepath.Join(victim.directory.Path, memberdir.CouncilFile))).Membership().Sequence() == 1
	})
	c.stopMembers(victimID)
	c.replaceDisk(victimID, 0)
	c.startMembers(victimID)
	c.checkRecovery(1, allIDs...)
	stored := require.Value(ledger.ReadCouncil(victim.disk, victim.directory.DataPath, c.council))
	require.Equal(t, "the membership sequence in the data directory", stored.Membership().Sequence(), 1)
}
