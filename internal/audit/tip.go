package audit

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// FetchTip returns the highest header that the latest membership certified and
// a member has. Unlike a checkpoint, it is also there when the council has halted.
func (r *Reader) FetchTip(ctx context.Context) (*certificate.Header, error) {
	return r.fetchTipForRange(ctx, logrecord.Range{})
}

// fetchTipForRange is FetchTip for a caller that needs nothing after selection. It also accepts a source that has lost a later end.
func (r *Reader) fetchTipForRange(ctx context.Context, selection logrecord.Range) (*certificate.Header, error) {
	tip, err := r.fetchCertifiedTip(ctx, selection)
	if err != nil {
		return nil, err
	}
	return &tip.Header, nil
}

func (r *Reader) fetchCertifiedTip(ctx context.Context, selection logrecord.Range) (*certificate.CertifiedHeader, error) {
	defer func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.tipFetchedAt = r.readClock()
	}()
	if source := r.config.Source; source != nil {
		err := source.refresh()
		version := source.current.Load()
		r.recordClaim(0, version.startHeight, version.held)
		if last := &version.tip.Header; version.endErr != nil && !selection.IsEndedBy(last.LogSize, last.Time) {
			return nil, fmt.Errorf("%w; only the entries before index %d are readable", version.endErr, last.LogSize)
		}
		if version.caveat != nil {
			r.caveatWarning.Do(func() { r.config.OnWarning(labelError(source.path, version.caveat)) })
		}
		return &version.tip, err
	}
	tips, err := pollMembers(ctx, r, r.listBlockSources, func(ctx context.Context, member logSource) (*certificate.CertifiedHeader, error) {
		return r.fetchTipFrom(ctx, member.(memberSource))
	})
	if err != nil {
		return nil, err
	}
	if r.config.Site == "" && r.config.Member == nil {
		r.siteSelection.Do(func() { r.selectNearestSite(ctx) })
	}
	return slices.MaxFunc(tips, func(a, b *certificate.CertifiedHeader) int { return cmp.Compare(a.Header.Height, b.Header.Height) }), nil
}

// fetchTipFrom returns the verified tip of member, and records where the member says that its log starts.
func (r *Reader) fetchTipFrom(ctx context.Context, member memberSource) (*certificate.CertifiedHeader, error) {
	member.header = new(http.Header)
	data, err := member.fetch(ctx, "tip", maxTipSize)
	if err != nil {
		return nil, err
	}
	tip, err := certificate.ParseCertifiedHeader(data)
	if err != nil {
		return nil, err
	}
	council := r.config.Council()
	if transitions := council.Transitions(); len(transitions) > 0 && transitions[len(transitions)-1].Header == tip.Header {
		tip = transitions[len(transitions)-1].CertifiedHeader
	} else if err := certificate.NewVerifier(council).VerifyHeader(&tip); err != nil {
		return nil, err
	}
	if start := member.header.Get(segment.LogStartHeader); start == segment.UnknownLogStart {
		r.starts.claims[member.id].Store(nil)
	} else {
		height, _ := strconv.ParseUint(start, 10, 63) // a member that has deleted nothing sends none
		r.recordClaim(member.id, height, segment.ParseHeightRanges(member.header.Get(segment.LogHeldHeader)))
	}
	return &tip, nil
}
