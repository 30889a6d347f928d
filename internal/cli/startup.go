package cli

import (
	"crypto/ed25519"
	"os"
	"runtime/debug"
	"time"

	"github.com/bulwark-council/bulwark/proto/bulwark/v1/bulwarkv1connect"
)

// startupTime is longer than a command that makes one call runs.
const startupTime = 250 * time.Millisecond

// deferFirstCollection raises the heap target for a moment. A command that makes
// one call allocates about 5 MB, and collecting at the default 4 MB would add a
// sixth to its run time (journal/interface-latency.md).
func deferFirstCollection() {
	if os.Getenv("GOGC") == "" {
		previous := debug.SetGCPercent(800)
		time.AfterFunc(startupTime, func() { debug.SetGCPercent(previous) })
	}
}

// precomputeTables has other cores build, while the files are read, what the signature,
// the TLS handshake and the service's descriptors would otherwise build on first use.
func precomputeTables() {
	go bulwarkv1connect.NewCouncilServiceClient(nil, "https://unused")
	go ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	go ed25519.Verify(make([]byte, ed25519.PublicKeySize), nil, make([]byte, ed25519.SignatureSize))
}
