package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/archive"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/statesync"
)

const (
	// scrubBytesPerSecond covers the 10 TB of seven years in two weeks.
	scrubBytesPerSecond   = 8 << 20
	archiveBytesPerSecond = 32 << 20
	// scrubBatchSize is read between two sleeps. A sleep for each frame would take more processor time than its checksum.
	scrubBatchSize = 1 << 20
	// maxScrubFailureCount ends a pass in which errors other than damage are frequent.
	maxScrubFailureCount = 8
	// storageTaskInterval separates the passes of the scrub and of the archiver.
	storageTaskInterval = 20 * time.Second
)

// startStorage starts the scrub and the archiver, and exports the storage metrics.
func (m *member) startStorage() error {
	factory := promauto.With(m.metrics.registry)
	m.ledger.Store.SetAssignment(m.newAssignment())
	m.ledger.Store.SetDeletionLimit(m.getDeletionLimit)
	m.ledger.Store.SetDeletionBarrier(m.waitForLaterBlock)
	m.newSyncClient(statesync.MaxDownloadRate).UseHolders()
	if err := m.startArchiver(factory); err != nil {
		return err
	}
	m.registerStorageMetrics(factory)
	m.registerVerificationMetrics(factory)
	m.startRetention(factory)
	m.runStorageTask("search-index", factory, m.updateSearchIndex)
	m.group.Go(func() error { m.checkSegmentFiles(); return nil })
	completedAt := factory.NewGauge(prometheus.GaugeOpts{
		Name: "bulwark_scrub_completed_time_seconds", Help: "Unix time at which this process last finished a scrub of the whole log, or 0.",
	})
	throttle := batchThrottle(newThrottle(scrubBytesPerSecond), scrubBatchSize)
	m.runStorageTask("scrub", factory, func() error {
		if err := scrubLog(m.ctx, m.ledger.Store, throttle); err != nil {
			return err
		}
		completedAt.SetToCurrentTime()
		return nil
	})
	return nil
}

// checkSegmentFiles checks the old segments while the member votes. Its log does not count as whole until then.
func (m *member) checkSegmentFiles() {
	for ; m.ctx.Err() == nil; m.sleep(storageTaskInterval) {
		err := m.ledger.Store.CheckFiles(m.ctx)
		if err == nil || m.ctx.Err() != nil {
			return
		}
		m.logger.Error("cannot check the files of the log, so it does not count as whole", "error", err)
	}
}

func (m *member) startArchiver(factory promauto.Factory) error {
	countUnarchived := func() int { return 0 }
	defer func() {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "bulwark_unarchived_segments", Help: "Sealed segments that are not in the archive; 0 without an archive."},
			func() float64 { return float64(countUnarchived()) })
	}()
	config, err := archive.LoadConfig(m.directory.Path)
	if errors.Is(err, fs.ErrNotExist) {
		if count := m.ledger.Store.CountUnreachableEntries(); count > 0 {
			m.logger.Error("evicted entries cannot be read; restore archive.json, or stop the member and delete data/log/segments/*.index to backfill them", "entry_count", count)
		}
		return nil
	}
	if err != nil {
		return err
	}
	bucket, err := archive.Open(config, m.directory.Council.ID())
	if errors.Is(err, archive.ErrPlainHTTP) {
		return fmt.Errorf(`%s: %w; use https, or set "allow_plain_http": true if the network is encrypted in another way`, archive.ConfigFile, err)
	}
	if err != nil {
		return err
	}
	archiver := archive.NewArchiver(bucket, m.ledger.Store, config, m.ledger.VerifyLinkedQC, newThrottle(archiveBytesPerSecond), m.logger)
	archiver.IsCurrent, archiver.MayBeDeleted = m.isCurrent, m.mayBeDeleted
	countUnarchived, m.archiver = archiver.CountUnarchived, archiver
	m.group.Go(func() error { m.monitorArchive(); return nil })
	m.runStorageTask("archive", factory, func() error {
		return errors.Join(archiver.Synchronize(m.ctx), archiver.UploadSnapshots(m.ctx), archiver.UploadExpiryCertificate(m.ctx),
			m.uploadSummaries(), m.deleteArchivedObjects(), archiver.Scrub(m.ctx, time.Now()))
	})
	return nil
}

// monitorArchive checks from the start whether the archive serves the evicted segments.
func (m *member) monitorArchive() {
	for ; m.ctx.Err() == nil; m.sleep(storageTaskInterval) {
		if err := m.archiver.CheckReachability(m.ctx); err != nil && m.ctx.Err() == nil {
			m.logger.Error("the archive serves no evicted entries, so this log does not count as whole", "error", err)
		}
	}
}

// selectRepairable keeps the repairs within the disk space. A full disk would stop the member, and
// after an upgrade every member with a retention has years of assigned segments to fetch.
func (m *member) selectRepairable(gaps []logstore.Gap) []logstore.Gap {
	freeBytes, err := disk.GetFreeBytes(m.directory.DataPath)
	if err != nil {
		freeBytes = math.MaxUint64
	}
	if freeBytes < archive.MinFreeBytes {
		gaps = slices.DeleteFunc(gaps, func(gap logstore.Gap) bool { return gap.IsEvicted || gap.IsHeld })
	}
	if m.archiver == nil {
		return gaps
	}
	return m.archiver.SelectRestorable(gaps, freeBytes)
}

// runStorageTask repeats task. A failure does not stop the member: one that
// affects the log's writes also fails the next Sync.
func (m *member) runStorageTask(name string, factory promauto.Factory, task func() error) {
	failures := factory.NewCounter(prometheus.CounterOpts{
		Name: "bulwark_storage_task_failures_total", Help: "Failed passes of a background task.", ConstLabels: prometheus.Labels{"task": name},
	})
	m.runPeriodically(m.getStorageTaskInterval(), func() error {
		if err := task(); err != nil && m.ctx.Err() == nil {
			failures.Inc()
			m.logger.Error("storage task failed and will be repeated", "task", name, "error", err)
		}
		return nil
	})
}

func (m *member) getStorageTaskInterval() time.Duration {
	return cmp.Or(m.options.StorageTaskInterval, storageTaskInterval)
}

// scrubLog scrubs the newest segment and then the others from a random one, so
// that restarts during a long pass do not leave the same segments unread.
func scrubLog(ctx context.Context, store *logstore.Store, throttle logstore.Throttle) error {
	failures := []error{store.ScrubSeals(ctx, throttle)}
	if segments := store.ListSegments(); len(segments) > 0 {
		last, split := len(segments)-1, rand.IntN(len(segments))
		for _, segment := range slices.Concat(segments[last:], segments[split:last], segments[:split]) {
			// The store reports damage as a gap, which the repair loop fills.
			if err := store.Scrub(ctx, segment.Start.BlockCount, throttle); err != nil && !logstore.IsMissing(err) {
				if failures = append(failures, err); ctx.Err() != nil || len(failures) > maxScrubFailureCount {
					break
				}
			}
		}
	}
	return errors.Join(append(failures, store.ScrubSnapshots(ctx, throttle))...)
}

func newThrottle(bytesPerSecond int) logstore.Throttle {
	limiter := rate.NewLimiter(rate.Limit(bytesPerSecond), bytesPerSecond/8)
	return func(ctx context.Context, byteCount int) error {
		for ; byteCount > 0; byteCount -= limiter.Burst() {
			if err := limiter.WaitN(ctx, min(byteCount, limiter.Burst())); err != nil {
				return err
			}
		}
		return nil
	}
}

// batchThrottle returns a throttle for one goroutine, which calls throttle only once batchSize bytes have accumulated.
func batchThrottle(throttle logstore.Throttle, batchSize int) logstore.Throttle {
	pendingSize := 0
	return func(ctx context.Context, byteCount int) error {
		pendingSize += byteCount
		if pendingSize < batchSize {
			return ctx.Err()
		}
		byteCount, pendingSize = pendingSize, 0
		return throttle(ctx, byteCount)
	}
}

func (m *member) registerStorageMetrics(factory promauto.Factory) {
	store := m.ledger.Store
	addGauge := func(name, help string, read func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, read)
	}
	readFreeBytes := func() float64 {
		freeBytes, err := disk.GetFreeBytes(m.directory.DataPath)
		if err != nil {
			return math.NaN()
		}
		return float64(freeBytes)
	}
	countGaps := func(isDamaged bool) float64 {
		return float64(len(slices.DeleteFunc(store.Gaps(), func(gap logstore.Gap) bool { return gap.IsDamaged != isDamaged })))
	}
	addGauge("bulwark_disk_free_bytes", "Free space on the file system of the data directory.", readFreeBytes)
	addGauge("bulwark_log_growth_bytes_per_second", "Growth of the log over its latest segments.", store.EstimateGrowth)
	addGauge("bulwark_disk_days_until_full", "Free space divided by the growth of the log, not counting eviction. +Inf while the growth is unknown.",
		func() float64 { return readFreeBytes() / store.EstimateGrowth() / (24 * time.Hour).Seconds() })
	addGauge("bulwark_log_sealed_segments", "Sealed segments, including evicted ones.", func() float64 { return float64(len(store.ListSealed())) })
	addGauge("bulwark_log_damaged_segments", "Segments that failed verification and await repair.", func() float64 { return countGaps(true) })
	addGauge("bulwark_log_unfetched_segments", "Evicted segments that are assigned to this member, and await their download.",
		func() float64 { return float64(len(store.ListEvictedAssigned())) })
	addGauge("bulwark_log_missing_entries", "Entries that await backfill or the check of their files after a start, or are evicted to an unreachable archive.",
		func() float64 { return float64(store.CountUnavailableEntries()) })
	addGauge("bulwark_log_missing_ranges", "Ranges of the log that await backfill, plus 1 if any entries are unreachable or unchecked.",
		func() float64 {
			return countGaps(false) + float64(min(store.CountUnreachableEntries()+store.CountUncheckedEntries(), 1))
		})
}
