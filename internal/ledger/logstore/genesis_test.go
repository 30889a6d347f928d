package logstore

import (
	"crypto/rand"
	"errors"
	"slices"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
)

// newGenesisFixture returns a fixture whose genesis has byteCount bytes. Each entry starts with randomByteCount random bytes.
func newGenesisFixture(t *testing.T, byteCount, randomByteCount int) *fixture {
	f := newFixture(t, smallLayout, 1)
	f.genesisEntries = slices.Collect(slices.Chunk(make([]byte, byteCount), 32<<10))
	for _, entry := range f.genesisEntries {
		_, _ = rand.Read(entry[:randomByteCount]) // it never fails
	}
	f.Chain = chaintest.New(t, 4, f.genesisEntries...)
	f.blocks = []*certificate.Block{{Header: f.Tip, Entries: f.genesisEntries}}
	return f
}

func TestGenesisMayExceedTheSizeOfABlock(t *testing.T) {
	f := newGenesisFixture(t, 48<<20, 4<<10)
	f.requirePrefix(f.open(f.grow(len(f.Entries)+100, 3).newFilledDisk()))
}

func TestOnlyAGenesisFrameMayExceedMaxFrameSize(t *testing.T) {
	f := newFixture(t, smallLayout, 1)
	frontier := f.open(f.newFilledDisk()).Frontier()
	frame := segment.Frame{Parent: f.Tip, Frontier: frontier}
	frame.AppendBlock(f.Append(1, slices.Collect(slices.Chunk(make([]byte, segment.MaxFrameSize), 32<<10))...))
	if _, err := segment.ParseFrame(frame.Encode()); !errors.Is(err, segment.ErrDamaged) {
		t.Errorf("ParseFrame() = %v, expected ErrDamaged", err)
	}
}
