package crash

import (
	"context"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/wait"
)

// sealStallingFS stalls the first write of an epoch's seal until resume is closed, and then fails it.
type sealStallingFS struct {
	disk.FS
	resume <-chan struct{}
}

func (f sealStallingFS) OpenFile(path string, flag int) (disk.File, error) {
	if filepath.Base(filepath.Dir(path)) == "seals" && filepath.Ext(path) == ".tmp" {
		<-f.resume
		return nil, memdisk.ErrInjected
	}
	return f.FS.OpenFile(path, flag)
}

// The first release left such directories after a crash. So do a newer council.json from an
// operator and a change that a member learns from a peer, if the voters crash just then.
func TestCouncilRecoversWhenAStoredMembershipChangeIsInNoLog(t *testing.T) {
	source := newTemplate(t)
	const offlineID = 3 // does not vote on the change, so its WAL lacks the block
	for name, test := range map[string]struct {
		informedIDs, restartedIDs []certificate.MemberID
		// hasErasedKeys rotates every member, and the informed ones have erased their retired signing keys.
		hasErasedKeys bool
	}{
		"all know the change":                      {allIDs, allIDs, false},
		"half know the change":                     {[]certificate.MemberID{2, offlineID}, allIDs, false},
		"only a member without the block knows it": {[]certificate.MemberID{offlineID}, []certificate.MemberID{0, 1, offlineID}, false},
		"all have erased their keys":               {allIDs, allIDs, true},
		"half have erased their keys":              {[]certificate.MemberID{2, offlineID}, allIDs, true},
		"two of three have erased their keys":      {[]certificate.MemberID{1, offlineID}, []certificate.MemberID{0, 1, offlineID}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, resume := startCouncil(t, source, 0), make(chan struct{})
			c.stopMembers(allIDs...)
			voterIDs := slices.DeleteFunc(slices.Clone(allIDs), func(id certificate.MemberID) bool { return id == offlineID })
			for _, id := range voterIDs {
				c.nodes[id].fileSystem = sealStallingFS{c.nodes[id].disk, resume}
			}
			c.startMembers(voterIDs...)
			rotatedIDs := []certificate.MemberID{targetID}
			if test.hasErasedKeys {
				rotatedIDs = allIDs
			}
			pending, _ := c.proposeRotation(rotatedIDs...)
			reviewed := make(chan error, 1)
			go func() { _, err := c.approveGovernance(pending); reviewed <- err }()
			for len(c.client.Council().Transitions()) == 0 && wait.Sleep(c.ctx, pollInterval) == nil {
				ctx, cancel := context.WithTimeout(c.ctx, time.Second)
				_, _ = c.client.UpdateCouncil(ctx) // one member's answer is enough
				cancel()
			}
			for _, id := range voterIDs {
				c.nodes[id].isCrashed.Store(true)
				c.nodes[id].fileSystem = c.nodes[id].disk
			}
			close(resume)
			require.NoError(t, c.ctx.Err())
			c.crashMembers(memdisk.LoseUnsynced, voterIDs...)

			changed := c.client.Council()
			for _, id := range test.informedIDs {
				n := c.nodes[id]
				require.NoError(t, disk.WriteFileAtomically(n.disk, filepath.Join(n.directory.DataPath, "council.json"), require.Value(changed.MarshalJSON())))
				if _, found := c.openLedger(id).FindNextTransition(); !found {
					t.Fatalf("the log of member %d holds the membership change", id)
				}
				if test.hasErasedKeys {
					require.NoError(t, n.directory.KeyGenerations[0].EraseSigningKey(n.directory.Path))
				}
			}
			c.checkInspection(changed.Transitions()[0].Header.LogSize)
			c.startMembers(test.restartedIDs...)
			require.NoError(t, <-reviewed)
			c.checkRecovery(1, test.restartedIDs...)
		})
	}
}
