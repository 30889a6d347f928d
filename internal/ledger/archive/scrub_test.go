package archive

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// scrubForOnePeriod calls Scrub once a day from *now on, and returns the number of failures.
func scrubForOnePeriod(t *testing.T, archiver *Archiver, now *time.Time) (failureCount int) {
	for range defaultScrubDays {
		if err := archiver.Scrub(t.Context(), *now); err != nil {
			failureCount++
		}
		*now = now.Add(24 * time.Hour)
	}
	return failureCount
}

// openPeer returns another store with the whole log on its disk.
func (f *fixture) openPeer() *logstore.Store {
	peer := f.openStore(memdisk.New(1))
	for i, block := range f.blocks {
		require.NoError(f.t, peer.Append(f.blocks[i:i+1], new(f.Certify(certificate.KindCommit, block.Header).QC)))
	}
	require.Value(peer.Sync())
	return peer
}

func TestScrubReplacesADamagedObjectFromTheLocalDisk(t *testing.T) {
	for name, alter := range objectFaults {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, os.Getenv(serverVariable), 100)
			archiver, now := f.newArchiver(Config{}), time.Now()
			require.NoError(t, archiver.Synchronize(t.Context()))
			f.alterObject(alter)
			first, second := scrubForOnePeriod(t, archiver, &now), scrubForOnePeriod(t, archiver, &now)
			if first != 1 || second != 0 || len(f.store.Gaps()) > 0 {
				t.Errorf("two periods gave %d and %d failures and the gaps %v, expected 1, 0 and none", first, second, f.store.Gaps())
			}
		})
	}
}

func TestScrubHasADamagedEvictedObjectRepairedFromAPeer(t *testing.T) {
	for name, alter := range objectFaults {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, os.Getenv(serverVariable), 100)
			archiver, now := f.newArchiver(Config{RetentionDays: 2}), time.Now()
			require.NoError(t, archiver.Synchronize(t.Context()))
			f.alterObject(alter)
			failureCount, gaps := scrubForOnePeriod(t, archiver, &now), f.store.Gaps()
			if failureCount != 1 || len(gaps) != 1 || !gaps[0].IsDamaged || gaps[0].FirstHeight != 0 {
				t.Fatalf("one period gave %d failures and the gaps %v, expected 1 and the first segment", failureCount, gaps)
			}
			require.NoError(t, f.store.Restore(t.Context(), gaps[0], f.openPeer(), certificate.NewVerifier(f.Council).VerifyHeader))
			f.requireEvicted(false, false, false)
			if archiver.Synchronize(t.Context()) == nil {
				t.Error("Synchronize evicted the segment before it replaced the object")
			}
			require.NoError(t, archiver.Synchronize(t.Context()))
			f.requireEvicted(true, false, false)
			f.requireAllEntries(f.store)
			if failureCount := scrubForOnePeriod(t, archiver, &now); failureCount > 0 || len(f.store.Gaps()) > 0 {
				t.Errorf("after the repair, %d failures and the gaps %v", failureCount, f.store.Gaps())
			}
		})
	}
}

func TestLostFrameStaysReportedUntilTheObjectIsRestored(t *testing.T) {
	f := newFixture(t, os.Getenv(serverVariable), 100)
	require.NoError(t, f.newArchiver(Config{RetentionDays: 2}).Synchronize(t.Context()))
	f.alterObject(objectFaults["frame"])
	if _, err := f.store.ReadEntries(0, f.Tip.LogSize); !logstore.IsMissing(err) || len(f.store.Gaps()) != 1 {
		t.Fatalf("a read gave %v and the gaps %v, expected missing data and one gap", err, f.store.Gaps())
	}
	restoreFromArchive := func() error {
		return f.store.Restore(t.Context(), f.store.Gaps()[0], f.archive, certificate.NewVerifier(f.Council).VerifyHeader)
	}
	if err := restoreFromArchive(); !errors.Is(err, segment.ErrDamaged) || len(f.store.Gaps()) != 1 {
		t.Fatalf("Restore gave %v and the gaps %v, expected ErrDamaged and one gap", err, f.store.Gaps())
	}
	f.alterObject(objectFaults["frame"]) // flips the bit back
	require.NoError(t, restoreFromArchive())
	f.requireAllEntries(f.store)
}

func TestFailedRequestIsNotDamage(t *testing.T) {
	f := newFixture(t, os.Getenv(serverVariable), 100)
	archiver, now := f.newArchiver(Config{RetentionDays: 1}), time.Now()
	require.NoError(t, archiver.Synchronize(t.Context()))
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	for range 2 { // the segment stays due
		if err := archiver.Scrub(canceled, now); !errors.Is(err, context.Canceled) || len(f.store.Gaps()) > 0 {
			t.Fatalf("Scrub gave %v and the gaps %v, expected a cancellation and none", err, f.store.Gaps())
		}
	}
}
