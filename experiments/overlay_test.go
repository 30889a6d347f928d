package experiments

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// TestOverlaysBuild keeps every rejected design compiling against the product.
func TestOverlaysBuild(t *testing.T) {
	overlays, err := filepath.Glob("_overlays/*/overlay.json")
	if err != nil || len(overlays) == 0 {
		t.Fatalf("found %d overlays: %v", len(overlays), err)
	}
	for _, overlay := range overlays {
		runGoCommand(t, "build", "-overlay", filepath.Join("experiments", overlay), "-o", os.DevNull, "./cmd/bulwark-lab")
	}
}

// TestBLSCouncilCertifiesRequests runs four members and the client on BLS QCs.
func TestBLSCouncilCertifiesRequests(t *testing.T) {
	output := runGoCommand(t, "run", "-overlay", "experiments/_overlays/bls/overlay.json", "./cmd/bulwark-lab",
		"run", "--members", "4", "--rate", "50", "--duration", "1s", "--retries", "0", "--json")
	var summary struct {
		OfferedCount int `json:"offered_count"`
		FailedCount  int `json:"failed_count"`
	}
	if err := json.Unmarshal(output, &summary); err != nil || summary.OfferedCount == 0 || summary.FailedCount != 0 {
		t.Errorf("expected every request to be certified, found %+v: %v", summary, err)
	}
}

// runGoCommand runs go in the repository root and returns its standard output.
func runGoCommand(t *testing.T, arguments ...string) []byte {
	t.Helper()
	command := exec.CommandContext(t.Context(), "go", arguments...)
	command.Dir, command.Stderr = "..", t.Output()
	output, err := command.Output()
	if err != nil {
		t.Errorf("%s: %v\n%s", command, err, output)
	}
	return output
}
