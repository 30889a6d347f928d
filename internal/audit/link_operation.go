package audit

import (
	"context"
	"fmt"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/describe"
	"github.com/bulwark-council/bulwark/internal/state"
)

// A fleet's entry does not say on which of its resources the policy had a lease or freeze operation. The scopes of its
// permits usually do, and need one state for each policy. Otherwise the linker evaluates the fleet in the state before it.

// linkOperation sets record.UnoperatedAncestors. If no source can supply the state, it warns and leaves that empty.
func (l *linker) linkOperation(ctx context.Context, tip *certificate.Header, record *logrecord.Record) error {
	// With one permit, every resource has its operation.
	if l.resourcePattern == "" || !record.Request.IsFleet() || len(record.Decision.PolicyIDs) < 2 || describe.NewOperation(record.Entry) == nil {
		return nil
	}
	var ancestors []string
	for resource := range record.Request.AllResources() {
		if logrecord.IsAncestorOfPattern(l.resourcePattern, resource) {
			ancestors = append(ancestors, resource)
		}
	}
	var err error
	record.UnoperatedAncestors, err = l.listUnoperatedResources(ctx, tip, record, ancestors)
	if err != nil && ctx.Err() == nil {
		l.reader.config.OnWarning(fmt.Errorf("entry %d is listed, although its lease or freeze may be on other resources of its fleet: %w", record.Index, err))
		return nil
	}
	return err
}

// listUnoperatedResources returns those of resources on which the approval of a fleet in record had no operation.
func (l *linker) listUnoperatedResources(ctx context.Context, tip *certificate.Header, record *logrecord.Record, resources []string) (unoperated []string, _ error) {
	if len(resources) == 0 {
		return nil, nil
	}
	isKnown := l.policy != nil && l.policy.Digest() == record.Decision.PolicyDigest
	for i := 0; i < len(resources) && isKnown; i++ {
		var hasOperation bool
		if hasOperation, isKnown = l.policy.PredictOperation(record.Decision.PolicyIDs, resources[i]); !hasOperation {
			unoperated = append(unoperated, resources[i])
		}
	}
	if isKnown {
		return unoperated, nil
	}
	end, err := l.reader.findEnd(ctx, tip, 0, logrecord.Range{ToIndex: record.Index + 1})
	if err != nil {
		return nil, err
	}
	builder := &stateBuilder{council: l.reader.config.Council(), options: state.Options{SkipsDeduplication: true}, endIndex: record.Index}
	if err := l.reader.buildState(ctx, tip, builder, record.Index, end); err != nil {
		return nil, err
	}
	l.policy = builder.machine.Directory().Policy()
	return builder.machine.Directory().ListUnoperatedResources(record.Request, resources)
}
