//go:build unix

package upgrade

import (
	"fmt"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
)

func TestReleasedProgramsUseAnApprovalWithAttempts(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, source release) {
		council := counciltest.Start(t, provision.Options{Policy: `@attempts("3") permit (principal, action, resource);`})
		released, current := commandLine{t, buildRelease(t, source), council.Directory}, commandLine{t, counciltest.BuildBinary(t), council.Directory}
		id, path := released.openGate("eng-0000", exitSuccess, firstUnit, "gate.cert").ID, released.getPath("gate.cert")
		released.runOffline(exitSuccess, "verify", "--council", provision.GetCouncilPath(council.Directory), path)
		redemption := current.runAs("device-0", exitSuccess, "redeem", "--result-follows", path)
		released.requireReason(released.runAs("device-0", exitDenied, "redeem", path), certificate.ReasonAlreadyRedeemed)
		current.runAs("device-0", exitSuccess, "result", "--redemption", fmt.Sprint(redemption.Index), "--exit-code", "1", path)
		if actual := released.runAs("eng-0000", exitSuccess, "get", "--id", id); strings.Contains(actual.output, "UNKNOWN") {
			t.Errorf("get of %s printed %s, expected the whole history", source, actual.output)
		}

		// The released program reports nothing, so its attempt is the last.
		released.runAs("device-0", exitSuccess, "redeem", path)
		current.requireReason(current.runAs("device-0", exitDenied, "redeem", "--result-follows", path), certificate.ReasonAlreadyRedeemed)
		checkFullReplay(current)
	})
}
