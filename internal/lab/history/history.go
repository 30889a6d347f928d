// Package history writes a long, valid log offline, for measuring catch-up,
// start-up and replay. Requests come from the lab's default load and are really
// signed and decided, so `bulwark audit replay --full` accepts the result.
//
// It keeps data directories as templates under COUNCIL/history/, one for each
// lag, and installs them in members. Sealed segments are shared by hard link.
package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/lab/workload"
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/ledger/searchindex"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/state"
)

const (
	progressInterval = 10 * time.Second
	// maxRedemptionRate keeps the uses of unexpired approvals within the state's shared rows.
	maxRedemptionRate = 2000
	maxDuration       = 20 * 365 * 24 * time.Hour
)

// Options describes a history.
type Options struct {
	RequestCount uint64
	// Rate is the mean of the Poisson arrivals, in requests a second.
	Rate float64
	// RedeemFraction is the share of the approvals that devices redeem, in entries besides the RequestCount requests.
	RedeemFraction float64
	// HasResults adds an entry for the result of each redemption.
	HasResults bool
	// Lags lists extra templates, each that many requests behind the end.
	Lags []uint64
	Seed uint64
	// RetentionDays, unless 0, puts an idle period in the middle that lets the first half expire. The genesis must have ListChanges.
	RetentionDays uint32
	// SegmentBits, unless 0, gives segments of 1 << SegmentBits entries. Only the lab's benchmarks can open such a log.
	SegmentBits uint8
	// HasSearchIndex certifies the search index of each segment. Otherwise the members do so, at one segment in 20 s.
	HasSearchIndex bool
	// WorkerCount goroutines sign and decide requests. The default is GOMAXPROCS.
	WorkerCount int
	Logger      *slog.Logger

	// layout lets tests fill segments with few requests.
	layout segment.Layout
}

// Validate reports options that Generate would refuse.
func (o *Options) Validate() error {
	switch {
	case o.RequestCount == 0 || o.WorkerCount < 0:
		return fmt.Errorf("the request count (%d) must be positive and the worker count (%d) not negative", o.RequestCount, o.WorkerCount)
	case !(o.Rate > 0 && o.Rate <= maxRate):
		return fmt.Errorf("the rate is %v, expected above 0 and at most %d", o.Rate, maxRate)
	case !(o.RedeemFraction >= 0 && o.RedeemFraction <= 1):
		return fmt.Errorf("the redeemed fraction is %v, expected 0 to 1", o.RedeemFraction)
	case o.HasResults && (o.RedeemFraction == 0 || o.Rate*o.RedeemFraction > maxRedemptionRate/2):
		return fmt.Errorf("with results, the rate times the redeemed fraction is %v, expected above 0 and at most %d", o.Rate*o.RedeemFraction, maxRedemptionRate/2)
	case o.Rate*o.RedeemFraction > maxRedemptionRate:
		return fmt.Errorf("the rate times the redeemed fraction is %v, expected at most %d", o.Rate*o.RedeemFraction, maxRedemptionRate)
	case float64(o.RequestCount)/o.Rate > maxDuration.Seconds():
		return fmt.Errorf("%d requests at %v a second take more than 20 years", o.RequestCount, o.Rate)
	case o.RetentionDays != 0 && (o.RetentionDays < state.MinRetentionDays || o.getIdleDuration() > maxDuration):
		return fmt.Errorf("the retention is %d days, expected 0, or %d days to 19 years", o.RetentionDays, state.MinRetentionDays)
	case o.SegmentBits > segment.DefaultLayout.SegmentBits:
		return fmt.Errorf("the segments have %d bits, expected at most %d", o.SegmentBits, segment.DefaultLayout.SegmentBits)
	case slices.ContainsFunc(o.Lags, func(lag uint64) bool { return lag >= o.RequestCount }):
		return fmt.Errorf("every lag in %v must be below the request count %d", o.Lags, o.RequestCount)
	}
	return nil
}

// GetDuration returns how long before now the genesis must be, for the history
// to end in the past. It allows for 8 standard deviations of the arrivals.
func (o *Options) GetDuration() time.Duration {
	count := float64(o.RequestCount)
	return time.Duration((count+8*math.Sqrt(count)+16)/o.Rate*float64(time.Second)) + time.Second + o.getIdleDuration()
}

// getIdleDuration exceeds the retention by the week in which members keep a snapshot, and a day's step of the expiry.
func (o *Options) getIdleDuration() time.Duration {
	if o.RetentionDays == 0 {
		return 0
	}
	return time.Duration(min(o.RetentionDays, state.MaxRetentionDays)+9) * 24 * time.Hour
}

// ListChanges returns what the genesis needs besides the population of package workload.
func (o *Options) ListChanges() certificate.ChangeSet {
	if o.RetentionDays == 0 {
		return nil
	}
	return certificate.ChangeSet{{Kind: certificate.ChangeSetRetention, Value: o.RetentionDays}}
}

// Generate writes the templates of a new test council. The council must have
// the principals, resources and policy of package workload.
func Generate(ctx context.Context, councilDirectory string, options Options) (err error) {
	if err := options.Validate(); err != nil {
		return err
	}
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	workPath := getTemplatePath(councilDirectory, 0) + ".tmp"
	if err := os.MkdirAll(workPath, 0o700); err != nil {
		return err
	}
	if options.SegmentBits != 0 {
		options.layout = segment.Layout{FrameBits: min(options.SegmentBits-1, segment.DefaultLayout.FrameBits), SegmentBits: options.SegmentBits}
		if err := os.WriteFile(getLayoutPath(councilDirectory), codec.EncodeJSON(options.layout), 0o600); err != nil {
			return err
		}
	}
	writer, err := newChainWriter(councilDirectory, workPath, options.layout)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, writer.ledger.Close(), os.RemoveAll(workPath)) }()

	if options.HasSearchIndex {
		writer.indexer = searchindex.NewIndexer(writer.ledger.Store, searchindex.NewDirectory(disk.OS{}, filepath.Join(workPath, ledger.LogDirectory)), searchindex.Unthrottled)
	}
	options.WorkerCount = cmp.Or(options.WorkerCount, runtime.GOMAXPROCS(0))
	group, ctx := errgroup.WithContext(ctx)
	// Each batch goes to both channels: to any worker, and in order to the writer.
	unsigned, ordered := make(chan *batch, 4*options.WorkerCount), make(chan *batch, 4*options.WorkerCount)
	group.Go(func() error {
		defer close(unsigned)
		defer close(ordered)
		for next := range scheduleBatches(writer.council.Genesis().Time, &options) {
			select {
			case ordered <- next:
				unsigned <- next
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
		return nil
	})
	genesisState := writer.ledger.Machine.Directory()
	for range options.WorkerCount {
		group.Go(func() error {
			for next := range unsigned {
				next.done <- next.buildEntries(workload.NewGenerator(next.seed), writer.council.ID(), genesisState)
			}
			return nil
		})
	}
	group.Go(func() error { return writeBatches(writer, ordered, councilDirectory, &options) })
	return group.Wait()
}

func writeBatches(writer *chainWriter, batches <-chan *batch, councilDirectory string, options *Options) error {
	lastReport, commitBlocks := time.Now(), writer.commitBlocks
	if options.RedeemFraction > 0 {
		mix := workload.UseMix{Fraction: options.RedeemFraction, MaxDelay: workload.MaxUseDelay, HasResults: options.HasResults}
		commitBlocks = (&redeemer{writer: writer, mix: mix, workerCount: options.WorkerCount}).commitBlocks
	}
	for next := range batches {
		if err := <-next.done; err != nil {
			return err
		}
		if err := commitBlocks(next.blocks); err != nil {
			return err
		}
		if options.hasTemplate(next.lag) {
			if err := writer.saveTemplate(getTemplatePath(councilDirectory, next.lag)); err != nil {
				return err
			}
		}
		if time.Since(lastReport) >= progressInterval {
			lastReport = time.Now()
			options.Logger.Info("generating history", "remaining_count", next.lag)
		}
	}
	return nil
}

func (o *Options) hasTemplate(lag uint64) bool { return lag == 0 || slices.Contains(o.Lags, lag) }
