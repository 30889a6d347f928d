package membership

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

type statusReport struct {
	Verification struct {
		VerifiedSequence uint64 `json:"verified_sequence"`
		Retiring         []struct{ ID certificate.MemberID }
	}
	Members []memberReport
}

type memberReport struct {
	DamagedSegmentCount int `json:"damaged_segment_count"`
}

func (c *council) fetchStatus() (report statusReport) {
	require.NoError(c.t, json.NewDecoder(bytes.NewReader(c.runAs("admin-0", exitSuccess, "status"))).Decode(&report))
	return report
}

func (c *council) fetchMetrics(id certificate.MemberID) []byte {
	config := require.Value(memberdir.LoadConfig(provision.GetMemberPath(c.Directory, id)))
	request := require.Value(http.NewRequestWithContext(c.t.Context(), http.MethodGet, "http://"+config.MetricsListen+"/metrics", nil))
	response := require.Value(http.DefaultClient.Do(request)) //nolint:bodyclose // closed below
	defer response.Body.Close()
	return require.Value(io.ReadAll(response.Body))
}

// fetchVerificationMetrics reports whether member 0 exports a due verification, and an unverified membership.
func (c *council) fetchVerificationMetrics() (arePositive [2]bool) {
	metrics := c.fetchMetrics(0)
	for i, name := range []string{"bulwark_log_verification_due", "bulwark_unverified_membership_age_seconds"} {
		arePositive[i] = !bytes.Contains(metrics, []byte("\n"+name+" 0\n")) && bytes.Contains(metrics, []byte("\n"+name+" "))
	}
	return arePositive
}

// fillFrame logs entries until the active file of each of ids has a complete frame.
func (c *council) fillFrame(ids ...certificate.MemberID) (activePaths []string) {
	const frameEntryCount = 1024
	var submissions errgroup.Group
	submissions.SetLimit(64)
	for range frameEntryCount + 128 {
		submissions.Go(func() error {
			_, err := c.client.Submit(counciltest.NewContext(c.t), c.signer, newActionRequest())
			return err
		})
	}
	require.NoError(c.t, submissions.Wait())
	for _, id := range ids {
		path := filepath.Join(provision.GetMemberPath(c.Directory, id), "data", "log", "active")
		c.WaitUntil(path+" has a frame", func() bool {
			info, err := os.Stat(path)
			return err == nil && info.Size() > 8*frameEntryCount
		})
		activePaths = append(activePaths, path)
	}
	return activePaths
}

func TestRetiringMachineExportsNoViewOfTheCouncil(t *testing.T) {
	t.Parallel()
	const removedID = 4
	c := startCouncil(t, 5)
	c.approveProposal(c.proposeChange("remove-members", strconv.Itoa(removedID)))
	hasMetric := func(id certificate.MemberID, name string) bool {
		return bytes.Contains(c.fetchMetrics(id), []byte("\n"+name))
	}
	c.WaitUntil("the removed machine exports no block time", func() bool { return !hasMetric(removedID, "bulwark_block_time_seconds") })
	for name, expected := range map[string]bool{"bulwark_state": false, "bulwark_live_peers": false, "bulwark_convicted_members": false, "bulwark_disk_free_bytes": true} {
		require.Equal(t, "whether the removed machine exports "+name, hasMetric(removedID, name), expected)
		require.Equal(t, "whether a member exports "+name, hasMetric(0, name), true)
	}
}

// The damage changes no file's size and no status, so nothing but a read of the disks shows it.
func TestRemovedMemberRetiresOnlyOnceItsLastIntactCopyIsRestored(t *testing.T) {
	t.Parallel()
	const removedID = 4
	c, stayingIDs := startCouncil(t, 5), []certificate.MemberID{0, 1, 2, 3}
	activePaths := c.fillFrame(0, 1, 2, 3, removedID)
	c.Stop(removedID)
	damageFiles(t, activePaths[:removedID])
	// A scrub may find the damage first, and the commands then refuse without --force.
	c.approveProposal(c.proposeChange("remove-members", strconv.Itoa(removedID), "--force"), "--force")
	c.approveProposal(c.proposeChange("put-members", c.rotateKeys(0), c.rotateKeys(1), c.rotateKeys(2), c.rotateKeys(3), "--force"), "--force")
	c.WaitUntil("every member has found its damage", func() bool {
		return !slices.ContainsFunc(c.fetchStatus().Members, func(member memberReport) bool { return member.DamagedSegmentCount == 0 })
	})
	verification := c.fetchStatus().Verification
	require.Equal(t, "the verified sequence and the retiring members", fmt.Sprint(verification), "{0 [{4}]}")
	require.Equal(t, "the metrics of a pending verification", c.fetchVerificationMetrics(), [2]bool{true, true})
	const refusal = `have not yet verified the log for membership 2; do not dispose of the disks of the retiring machines: member 4 at`
	if output := c.runAs("admin-0", exitError, "doctor"); !bytes.Contains(output, []byte(refusal)) {
		t.Fatalf("doctor printed %s, expected %q", output, refusal)
	}

	require.NoError(t, c.StartMembers(removedID))
	c.WaitUntil("the removal is complete and every log is whole", func() bool {
		report := c.fetchStatus()
		return report.Verification.VerifiedSequence == 2 && !slices.ContainsFunc(report.Members, func(member memberReport) bool { return member.DamagedSegmentCount > 0 })
	})
	require.Equal(t, "retiring member count", len(c.fetchStatus().Verification.Retiring), 0)
	c.WaitUntil("the metrics show no pending verification", func() bool { return c.fetchVerificationMetrics() == [2]bool{} })
	c.Stop(removedID)
	require.NoError(t, os.RemoveAll(provision.GetMemberPath(c.Directory, removedID)))
	for _, id := range stayingIDs {
		c.runAs("auditor-0", exitSuccess, "audit", "replay", "--full", "--member", strconv.Itoa(int(id)))
	}
}

func damageFiles(t *testing.T, paths []string) {
	for _, path := range paths {
		file := require.Value(os.OpenFile(path, os.O_WRONLY, 0))
		require.Value(file.WriteAt(make([]byte, 200), 4096))
		require.NoError(t, file.Close())
	}
}

// A new machine takes the ID and the address of the one that has the last intact copy. That one then runs at other ports.
func TestDisplacedMachineServesItsLastIntactCopy(t *testing.T) {
	t.Parallel()
	const displacedID = 3
	c := startCouncil(t, 4)
	activePaths := c.fillFrame(0, 1, 2, displacedID)
	c.Stop(displacedID)
	damageFiles(t, activePaths[:displacedID])
	displaced, _ := c.Pinned.Membership().Find(displacedID)
	descriptorPath := c.startJoinerAt(displacedID, displaced.Site, int(netip.MustParseAddrPort(displaced.PeerAddress).Port()))
	// The new machine waits for the repair, since it could otherwise get an intact copy from the others' memory and serve that.
	c.joiners.Stop(displacedID)
	c.approveProposal(c.proposeChange("put-members", descriptorPath, "--force"), "--force")
	c.WaitUntil("the members that stay have found their damage", func() bool {
		return !slices.ContainsFunc(c.fetchStatus().Members[:displacedID], func(member memberReport) bool { return member.DamagedSegmentCount == 0 })
	})

	const anyPort = "127.0.0.1:0"
	config := memberdir.Config{ID: displacedID, PeerListen: anyPort, APIListen: anyPort, MetricsListen: anyPort}
	require.NoError(t, os.WriteFile(filepath.Join(provision.GetMemberPath(c.Directory, displacedID), memberdir.ConfigFile), config.Encode(), 0o600))
	require.NoError(t, c.StartMembers(displacedID))
	c.WaitUntil("the members that stay have repaired their logs", func() bool {
		return !slices.ContainsFunc(c.fetchStatus().Members[:displacedID], func(member memberReport) bool { return member.DamagedSegmentCount > 0 })
	})
	require.NoError(t, c.joiners.StartMembers(displacedID))
	c.WaitUntil("the replacement is verified and every log is whole", func() bool {
		report := c.fetchStatus()
		return report.Verification.VerifiedSequence == 1 && !slices.ContainsFunc(report.Members, func(member memberReport) bool { return member.DamagedSegmentCount > 0 })
	})
	c.waitUntilVoting()
}
