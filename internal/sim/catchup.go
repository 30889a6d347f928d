package sim

import (
	"context"
	"errors"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/ledger/statesync"
)

// maxBulkSyncDuration is the sum of the delays in scheduleCatchUp.
const maxBulkSyncDuration = 400 * time.Millisecond

// StartBulkSync implements replica.Host. statesync.Client needs goroutines and
// streams, so the simulator itself passes frames from a reachable peer's log
// store through the production verifier into the ledger.
func (p *process) StartBulkSync() {
	p.sim.count(CounterBulkSync)
	if observe := p.sim.observeBulkSync; observe != nil {
		observe(p.node)
	}
	p.scheduleCatchUp()
}

func (p *process) scheduleCatchUp() {
	p.post(p.sim.drawLogDuration(5*time.Millisecond, 300*time.Millisecond), func() {
		height := p.store.Tip().Header.Height
		sources := filter(p.sim.nodes, func(source *node) bool {
			return source.isHonest() && p.sim.canExchange(p.node, source) && source.process.store.Tip().Header.Height > height
		})
		if len(sources) == 0 {
			p.replica.FinishBulkSync(p.readClocks())
			return
		}
		if err := p.copyFrames(choose(p.sim, sources...).process); err != nil {
			p.node.handleFailure(err)
			return
		}
		p.sim.refreshConnections()
		p.post(p.sim.drawLogDuration(time.Millisecond, 100*time.Millisecond), func() { p.replica.FinishBulkSync(p.readClocks()) })
	})
}

func (p *process) copyFrames(source *process) error {
	if err := p.ledger.Follow(source.ledger.Council().Transitions()...); err != nil {
		return err
	}
	firstHeight, tip := p.store.Tip().Header.Height+1, source.store.Tip()
	if errors.Is(p.ledger.Council().AuthenticateHeader(&tip), certificate.ErrSupersededMembership) {
		return nil
	}
	var retired statesync.RetiredChain
	retired.StartAt(p.ledger.Council(), tip.Header.Height)
	if err := retired.Extend(context.Background(), source.store, firstHeight); err != nil {
		return err
	}
	verifier := statesync.NewFrameVerifier(p.ledger.Council(), &retired, firstHeight)
	for frame, err := range source.store.ReadFrames(context.Background(), firstHeight, tip.Header.Height) {
		var run ledger.Run
		if err == nil {
			run, err = verifier.Verify(frame)
		}
		if err == nil {
			err = p.ledger.Apply(run)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// errAwaitsRepair postpones a start, as a member without its state waits for a peer.
var errAwaitsRepair = errors.New("no reachable peer has the damaged frames")

// repairActiveSegment restores the frames that the log store found damaged at start-up.
func (p *process) repairActiveSegment() error {
	gaps := p.ledger.Store.Gaps()
	if len(gaps) == 0 {
		return nil
	}
	for _, source := range p.sim.nodes {
		if source != p.node && source.isHonest() && p.sim.canExchange(p.node, source) &&
			p.ledger.Store.Restore(context.Background(), gaps[0], source.process.store, source.process.ledger.VerifyLinkedQC) == nil {
			return p.ledger.RestoreLocalState(context.Background(), p.ledger.Options().SnapshotLag)
		}
	}
	return errAwaitsRepair
}
