//go:build unix

package upgrade

import (
	"os"
	"path/filepath"
	"strconv"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
)

// pendingIDs are the requests that writeCouncil leaves pending.
type pendingIDs struct {
	// Firmware has one of its two reviews.
	Firmware string
	// Creation registers a new resource. Overwrite would undo a newer change.
	Creation, Overwrite string
}

// writeCouncil has the program of source create a council and use it. The council still runs.
func writeCouncil(source release, released commandLine, basePort int) (council *counciltest.Council, pending pendingIDs) {
	t := released.t
	released.runOffline(exitSuccess, "init", "--dir", released.directory, "--members", strconv.Itoa(memberCount), "--base-port", strconv.Itoa(basePort))
	council = counciltest.Open(t, released.directory, released.executable)
	released.approveGovernance(released.proposeChange("set-snapshot-period", "200ms"), exitSuccess)
	released.openGate("eng-0000", exitSuccess, "floodgate/north/0001", "used.cert")
	released.runAs("device-0", exitSuccess, "redeem", released.getPath("used.cert"))
	released.openGate("eng-0000", exitSuccess, "floodgate/north/0001", "unused.cert")
	released.openGate("eng-0000", exitSuccess, "floodgate/north/0001", "retired.cert")
	released.runAs("eng-0001", exitSuccess, "request", "--action", "lease.acquire", "--resource", leasedResource)
	if source == 1 {
		released.openGate("eng-0000", exitSuccess, "floodgate/north//0001 ", "ambiguous.cert")
		released.approveGovernance(released.proposeChange("put-resource", ambiguousResource), exitSuccess)
	} else {
		writeFleet(released)
	}
	switch source {
	case 3:
		writeRules3Decisions(released)
	case 4:
		writeRules4Decisions(released)
	case 5:
		writeRules5Decisions(released)
	}

	memberDirectory := provision.GetMemberPath(released.directory, 1)
	counciltest.RunCommand(t, released.executable, exitSuccess, "member", "rotate", "--dir", memberDirectory)
	released.approveGovernance(released.proposeChange("put-members", filepath.Join(memberDirectory, provision.DescriptorFile)), exitSuccess)

	pending.Firmware = released.runAs("eng-0000", exitPending, "request", "--action", "firmware.push", "--resource", "rtu/north/0001").ID
	released.approveRequest("eng-0001", "eng-0000", pending.Firmware)
	pending.Creation = released.proposeChange("put-resource", "pump/north/0002")
	pending.Overwrite = released.proposeChange("put-resource", "pump/north/0003", "--attribute", "critical=false")
	released.approveGovernance(released.proposeChange("put-resource", "pump/north/0003", "--attribute", "critical=true"), exitSuccess)

	// The first release can halt if all members stop just after a membership change.
	waitUntil(t, "every member has stored a snapshot and the membership change", func() bool {
		for id := range certificate.MemberID(memberCount) {
			data := filepath.Join(provision.GetMemberPath(released.directory, id), "data")
			stored, err := certificate.LoadCouncil(filepath.Join(data, "council.json"))
			if _, statErr := os.Stat(filepath.Join(data, "snapshot")); err != nil || statErr != nil || len(stored.Transitions()) == 0 {
				return false
			}
		}
		return true
	})
	council.WaitUntilReady()
	return council, pending
}

// writeFleet leaves a reviewed fleet approval of which only firstUnit is redeemed.
func writeFleet(released commandLine) {
	id := released.requestFleet(exitPending, "firmware.push", "units.cert", firstUnit, secondUnit, thirdUnit).ID
	released.approveRequest("eng-0001", "eng-0000", id)
	released.approveRequest("eng-0002", "eng-0000", id)
	released.runAs("eng-0000", exitSuccess, "get", "--id", id, "--out", released.getPath("units.cert"))
	released.runAs("device-0", exitSuccess, "redeem", "--resource", firstUnit, released.getPath("units.cert"))
}
